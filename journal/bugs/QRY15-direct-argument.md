# QRY15: a direct argument ignored that a grouping set omits its key

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** `percentile_cont(region / 10.0) WITHIN GROUP (...)` over `ROLLUP (region)` had a value in the total row.

**Cause.** Direct arguments were computed from the input rows, for all sets alike.

**Fix.** Each set computes them from its own keys, with NULL for the omitted ones. A correlated subquery in that position gets
0A000. Direct arguments no longer get the guard of `FILTER`, which made valid queries fail with 42803.

**Cost.** None.

**Test.** `QueryLoweringTest.omitsGroupingKeysFromDirectArguments`.
