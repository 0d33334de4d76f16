# QRY7: a subquery overflowed in a CASE arm that was not taken

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** `CASE WHEN id < 1000 THEN (SELECT ... WHERE k = o.id::integer) END` failed with 22003, also in its lazy retry.

**Cause.** `PlanBuilder` guarded and deferred only subqueries with domain errors, whatever the laziness.

**Fix.** `Laziness.needsGuard` decides, as it does for the arguments of aggregates. Each laziness includes the lower ones, and
a query whose lazy form fails is retried at a greater one.

**Cost.** None for a query that does not fail.

**Test.** `QueryLoweringTest.avoidsOverflowsOfSubqueriesThatNoRowReaches`.
