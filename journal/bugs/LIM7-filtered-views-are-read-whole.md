# LIM7: a reader's look-up reads the whole of a view that filters MongoDB or Neo4j (open)

**Found by.** A review of the promises against the code.

**Symptom.** For a reader without table grants, a look-up of one key transfers all rows of the view.

**Cause.** Any document or node can hold a value of another type, so the view's filter can fail on a hidden row. A reader's filter below it would decide whether that error occurs, and so reveal the row.

**Not fixed,** for the reason of [USER90](USER90-arithmetic-below-a-join-closes-the-barrier.md). The owner can set `security_barrier = false`.

**Test.** `ViewReadCostTest.readsOneDocumentForALookupInAFilteredView` is an expected failure: 500 rows instead of 1.
