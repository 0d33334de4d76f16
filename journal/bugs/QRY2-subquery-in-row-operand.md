# QRY2: XX000 for a subquery in the row before IN (SELECT ...)

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** `(id, (SELECT ...)) IN (SELECT ...)` failed with XX000. A `FULL JOIN` on `a = b AND c > (SELECT ...)` got 0A000.

**Cause.** The scalar subquery's guard was derived from the whole comparison, and so used a column that was not joined yet, or
that belongs to the other input.

**Fix.** `PlanBuilder.prepareTest` prepares each left operand by itself. The guards in a `FULL JOIN` omit the other input's
columns.

**Cost.** Not measured.

**Test.** `QueryLoweringTest.bindsSubqueriesInTheOperandOfASubqueryTest`.
