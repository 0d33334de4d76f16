# QRY20: a subquery that is a key of a grouping set made its other occurrences NULL

**Found by.** Independent testing of the SQL fixes, by comparison with PostgreSQL 18.6.

**Symptom.** `sum(x) * 100 / (SELECT ...)` was NULL in the total row, or `HAVING` removed that row, if the same subquery was a `ROLLUP` key. The fix of QRY9 caused it.

**Cause.** A key without columns stands only for its own entry, but a subquery's placeholder counted as a column. Column aliases did not distinguish subqueries.

**Fix.** `QueryBlock.readsColumns` looks through placeholders, and output names count as aliases. Changing only the translation broke a key that repeats a select entry. The cost was not measured.

**Test.** `QueryLoweringTest.keepsAnUncorrelatedSubqueryInTheSubtotalsOfItsKey`.
