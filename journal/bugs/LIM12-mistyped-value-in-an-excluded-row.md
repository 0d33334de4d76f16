# LIM12: a mistyped value in an excluded row failed only some plans (partly open)

**Found by.** Independent testing of the documented caveats.

**Symptom.** A join returned one row of a MongoDB collection, whose `bigint` column had a string in another row. Seven of twelve policies gave HV004, and five the row.

**Cause.** A plan that sends the join's keys never reads that row. One that joins in Shunter decodes it.

**Fix.** After HV004, a query of MongoDB or Neo4j with a join or a limit runs again behind a barrier, with the late reads of [views](../view-barrier-proofs.md).
The columns that it only outputs or aggregates are read by key, for the rows that remain.

The first version looked up each row, and did so for every query. A real mismatch in row 19,000 of 20,000 was then reported after 9 s instead of 0.2 s. The keys are now sent at once.

**Cost.** With a join or a limit, that error takes 0.4 to 0.7 s instead of 0.2 s (two runs each). Queries without an error are unchanged.

**Open.** The error still depends on the plan where no late read exists:

- A column of a condition or a sort key. PostgreSQL does not order its conditions either.
- `*`, whose scan must also search its rows for further fields.
- A MongoDB view, which may not be read twice; an aggregate that is correlated or above a limit, grouping sets, `EXCEPT ALL`, and a query with a side effect.

Failing under every plan would need a scan of the whole table for each query.

**Tests.** `MongoInferredFractionTest.ignoresAMismatchInAnOutputOfAnExcludedRow`, `reportsAMismatchInAReturnedRow` and `HiddenEngineValuesTest.ignoresAMistypedOutputOfARowThatAJoinExcludes`.
`MongoInferredFractionTest.reportsAMismatchInAnExcludedRowUnderEveryPlanOrNone` is an expected failure.
