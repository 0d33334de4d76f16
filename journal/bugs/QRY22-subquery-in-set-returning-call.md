# QRY22: a subquery in a set-returning call discarded the order of a sorted FROM item

**Found by.** Independent testing of the SQL fixes, by comparison with PostgreSQL 18.6.

**Symptom.** `SELECT unnest((SELECT ...)) FROM (... ORDER BY ...) o LIMIT 3` returned other rows.

**Cause.** Entries with set-returning calls were skipped before the restoring sort, so their subqueries were joined after it.

**Fix.** Every part that needs no such call is attached before the sort. The cost was not measured.

**Test.** `QueryLoweringTest.keepsAnOrderThroughTheSubqueriesOfSetReturningCalls`.
