# QRY11: a grouping key replaced an expression that the binder had generated

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** Over `GROUPING SETS ((region = 1), (region))`, `NULLIF(region, 1)` returned 1.

**Cause.** Keys were matched against lowered expressions, which contain nodes that PostgreSQL's form of the query lacks.

**Fix.** The binder marks those nodes: the comparisons in `NULLIF`, a simple `CASE` and a row ordering, the positive forms inside
`NOT LIKE` and `IS NOT NULL`, the tests of `ANY` and of a row's fields, and the casts in comparisons of dates with timestamps.
With several sets they match no key.

**Cost.** None.

**Test.** `QueryLoweringTest.doesNotMatchGeneratedExpressionsWithGroupingKeys`.
