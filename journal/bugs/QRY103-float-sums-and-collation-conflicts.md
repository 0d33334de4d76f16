# QRY103: float sums and conflicting collations differed from PostgreSQL

**Found by** independent testing of SQL against PostgreSQL.

## Float sums

**Symptom.** Under `push`, 1e308 + 1e308 summed to `Infinity` in MongoDB, and `-0` to `0` in MongoDB and Neo4j.
The new tests also showed the second in ClickHouse and the stand-in, and an `avg` of `-0` instead of `0` in a plan with partial aggregation.

**Cause.** The engines start a sum from 0, and MongoDB ignores an overflow. The planner divided a sum by a count, which keeps `-0` and reports an underflow, unlike `avg`.

**Fix.** One more accumulator detects that every value is `-0`. MongoDB's command fails for a sum that is not finite, and Shunter then computes it. The planner's division follows `avg`.

**Cost.** That accumulator for each float sum, and a second run for a MongoDB sum over `Infinity` or `NaN`. Not measured.

**Tests.** The conformance section `float-sum`, and `QueryLoweringTest.averagesFloatsToZero`.

## Collations

**Symptom.** A collated column compared with a `name` was answered instead of getting 42P22.

**Cause.** `CollationResolver` chose the most restrictive of several implicit collations, and never reported a conflict.

**Undone attempt.** Commit 5c245cff tracked all collations of a value, and raised 42P22 or 42P21. It matched PostgreSQL in 75 of 82 statements: in a plan, a subquery's column looks like one that the binder added, and the two follow different rules.
It was also undone because 98c91eca documents that joins and unions of differently collated columns work.

**Verdict: fixed,** with the upgrade step to add `COLLATE`. `Collation` has PostgreSQL's four strengths. Carrying it on the binder's `Field` was considered, but
aggregates, windows and shared values are placeholders that have no field, so each binder would have needed the derivation. Instead the binder adds
the one fact that the plan lacked: `QueryOutput` marks a query's computed text outputs, only in statements with a `COLLATE` clause or a collated table.
An operation on a conflict fails at run time, as in PostgreSQL. `min` and `max` fail during the analysis, also for fewer than two rows.
The equality of whole records whose fields conflict is still answered, bytewise; the manual says so.

**Tests.** In `QueryLoweringTest`: `derivesTheCollationOfMixedOperands`, `rejectsConflictingCollations` and `endsACollateClauseAndAConflictAtTheOutputOfAQuery`.
