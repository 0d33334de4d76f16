# USER22 (open): an error in a hidden row reveals that row's other columns

**Found by.** Independent testing of clients, views and access control.

**Symptom.** A hidden row has a value that cannot be decoded. A query with `id = 999 AND salary > N` fails
exactly if that row matches.

**Cause.** The reader's comparisons pass the view's barrier and select the row in the backend. Decoding it, or
the view's own expression on it, fails before the join that hides it.

**Fix.** None yet. Repeating the query without the comparisons does not help, because that run fails too, and
only follows a match. Admitting no comparison would close the leak, but every lookup through a view would read
whole tables, and one bad value would fail the view for everyone. An exact fix must carry the error with the
row until it has passed the view, in every connector. Cost: none.

**Test.** `HiddenRowsTest.revealsNoHiddenRowThroughAnErrorBelowTheBarrier`, an expected failure.
