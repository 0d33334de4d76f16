# USER22: an error in a hidden row revealed that row's other columns

**Found by.** Independent testing of clients, views and access control.

**Symptom.** A hidden row has a value that cannot be decoded. A query with `id = 999 AND salary > N` failed exactly if that row matched.

**Cause.** The reader's comparisons pass the view's barrier and select the row in the backend. Decoding it, or
the view's own expression on it, failed before the join that hides it.

**Fix.** After a decoding error, the query runs again with `LateColumnReads`: the view reads only the columns that it uses itself,
and the others are looked up for the visible rows. A query with side effects must not run twice, so its comparisons stay outside the view.
Repeating the query without the comparisons does not help, because that run fails too, and only follows a match.
So a barrier admits no comparison if even the second run could fail on a hidden row (`HiddenRowErrors`): an expression, aggregate or
generator in or below the view's conditions can fail, or it still reads a column that may not decode, an inferred table or a backend's view.
Such a view's error is the same for all of the reader's conditions. PostgreSQL's `security_barrier` views promise less: they
push leakproof comparisons beside the view's own conditions, whose errors then depend on them.

**Cost.** In the second run, one statement per visible row of a table with a primary key. Readers without table grants read a view of the second kind whole,
which includes every filtered view of MongoDB, Neo4j or Parquet, and one bad value in its conditions fails all their queries. [USER80](bug-USER80-fallible-views-are-read-whole.md) has the times.

**Test.** `HiddenValuesTest`, above all `revealsNoHiddenRowThroughAnErrorThatNoSecondRunAvoids`, and `HiddenRowsTest.revealsNoHiddenRowThroughAnErrorBelowTheBarrier`.
