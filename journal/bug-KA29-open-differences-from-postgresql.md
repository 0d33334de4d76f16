# KA29, KA30, KA33, KA35, KA37, KA39: open differences from PostgreSQL

**Found by** PostgreSQL's regression suite and the differential tests. Only a part of KA30 is fixed: conflicting `COLLATE` clauses get 42P21.
No fix of the others was attempted. Each test of `QueryLoweringTest` below is an expected failure.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| KA29 | `cbrt` and `cosh` differ in the last digit | Java's functions are not the C library's | `computesTheLastDigitOfTheCLibrary` |
| KA30 | Valid queries on extreme dates fail | A date is converted to a timestamp before the comparison | `comparesADateBeyondTheLastTimestamp` |
| KA33 | A query succeeds where PostgreSQL fails | `avg` keeps no sum of squares, which overflows there | `overflowsInTheAverageOfHugeFloats` |
| KA35 | 0A000 under a nondeterministic collation depends on the plan | Only the backend can evaluate the comparison, and only a filter is always pushed | `comparesUnderANondeterministicCollationInASelectList` |
| KA37 | A table's row has the type `record`, and the like | Tables define no composite types | `namesTheRowTypeOfATable` |
| KA39 | Huge disjunctions plan for seconds; a spilled `NOT IN` with many NULLs is quadratic | See [planning-limits](planning-limits.md) and [plan-space](plan-space.md). Three cross joins did not reproduce the third symptom | `plansAHugeDisjunctionWithinASecond` |
