# USER22: an error in a hidden row revealed that row's other columns

**Found by.** Independent testing of clients, views and access control.

**Symptom.** A hidden row has a value that cannot be decoded. A query with `id = 999 AND salary > N` failed exactly if that row matched.

**Cause.** The reader's comparisons pass the view's barrier and select the row in the backend. Decoding it, or
the view's own expression on it, failed before the join that hides it.

**Fix.** After a decoding error, the query runs again with `LateColumnReads`: the view reads only the columns that it uses itself,
and the others are looked up for the visible rows. A query with side effects must not run twice, so its comparisons stay outside the view.
A view with a division, a cast from text or the like in or below its conditions admits no comparison, so its error is the same for all queries.
Repeating the query without the comparisons does not help, because that run fails too, and only follows a match.

**Open.** The error remains if the value is in a column that the view's own conditions use, or a numeric, a time or an aggregate overflows there, so that the row's
visibility is undefined; below a `UNION` or a common table; and in a backend's view, or a keyless table below a window, a limit or an inexact join key.

It also remains below a second view, and as USER73 and USER82 describe. PostgreSQL's `security_barrier` views have this limit too. Closing the barrier of every
view that can fail stopped these leaks, but made look-ups scans, and was undone ([USER80](USER80-fallible-views-are-read-whole.md)).

**Cost.** In the second run, one statement per visible row of a table with a primary key. A view with such an expression is read whole by readers without table grants. Not measured.

**Test.** `HiddenValuesTest`, whose `revealsNoHiddenRowThroughAnErrorThatNoSecondRunAvoids` is an expected failure, and `HiddenRowsTest.revealsNoHiddenRowThroughAnErrorBelowTheBarrier`.

**Verdict.** Fixed, with USER73 and USER82, by [the proof of a barrier](../view-barrier-proofs.md). The expected failures are now assertions, and `HiddenEngineValuesTest` covers the other engines.
