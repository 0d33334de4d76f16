# QRY28: a grouping key on an outer query's column made its other occurrences NULL

**Found by.** Independent testing of the SQL fixes, by comparison with PostgreSQL 18.6.

**Symptom.** In a `LATERAL` report, a share of a subquery that was also a `ROLLUP` key was NULL in the total row.
With the key `ROW(x) IS NULL`, `x IS NULL` was not NULL in subtotals, as it is in PostgreSQL.

**Cause.** The fix of QRY20 counted an outer query's column as one of the grouping query. The fix of QRY11 treated the
test of a row constructor as a node of its own, but PostgreSQL expands it before it matches keys.

**Fix.** `QueryBlock.readsColumns` counts only the block's own columns, and that test has no origin of its own. The cost was not measured.

**Test.** `QueryLoweringTest.keepsAValueOfAnOuterQueryInTheSubtotalsOfItsKey`.
