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

**Fix.** It tracks all of them. A comparison or search raises 42P22 when it is evaluated; a key of a sort, grouping or set operation raises 42P21.
A `name` that is computed from text now keeps that text's collation, and `ARRAY[...]` checks its `COLLATE` clauses.

**Cost.** A join of two differently collated columns, which PostgreSQL rejects too, now needs `COLLATE`.

**Open.** The resolver sees a plan, in which a subquery's column looks like one that the binder added. The two follow different rules, so:

- A conflict is not reported if a `COLLATE` clause reaches it through a column, or if it arises within an aggregate's arguments or one operand of a set operation.
- A sort or grouping of a conflicting `UNION ALL` gets 42P21 instead of 42P22.

**Tests.** In `QueryLoweringTest`: `rejectsOnlyConflictingCollations`; `rejectsCollationsThatConflictThroughAColumn` is expected to fail.
