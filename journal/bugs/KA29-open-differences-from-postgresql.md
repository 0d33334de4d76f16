# KA29, KA30, KA33, KA35, KA37, KA39: differences from PostgreSQL

**Found by** PostgreSQL's regression suite and the differential tests. The tests are in `QueryLoweringTest`. No cost was measured.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| KA29 | `cbrt` and `cosh` differed in the last digit | Java's functions are not the C library's | `CMath` calls the platform's, as PostgreSQL does | `computesTheLastDigitOfTheCLibrary` |
| KA30 | Comparisons of a date after 294246 with a timestamp failed; conflicting `COLLATE` clauses, and an aggregate in a window call's `FILTER`, passed | The date was cast first | The cast saturates, also for an array: for a column, in a second run. The clauses get 42P21, and the aggregate 42803 | `comparesADateBeyondTheLastTimestamp`, `comparesAnArrayOfDatesBeyondTheLastTimestamp`, `rejectsConflictingExplicitCollations`, `rejectsAnAggregateInTheFilterOfAWindowCall` |
| KA33 | `avg` succeeded where PostgreSQL overflows | It kept no sum of squares | It checks each squared deviation | `overflowsInTheAverageOfHugeFloats` |
| KA35 | 0A000 under a nondeterministic collation depended on the plan | Only a filter is always pushed | A second run searches the value among those that pass such filters (`CollatedLookup`), also in a view, since a value that is found decides the result | `comparesUnderANondeterministicCollationInASelectList`, `comparesAColumnOfAViewUnderANondeterministicCollation` |
| KA37 | `pg_typeof` gave `record` for a table's row | Record types had no name | A relation's row type has its name and OID | `namesTheRowTypeOfATable`, `namesTheTypeOfAnArrayOfRows` |
| KA39 | Huge disjunctions plan for seconds; a `NOT IN` whose keys all have many NULLs is quadratic | See [planning-limits](../planning-limits.md) and [plan-space](../plan-space.md) | None | `plansAHugeDisjunctionWithinASecond`, an expected failure |

PostgreSQL's own error on an unneeded row depends on its plan, so no rule can match it (KA33): on 18.6, `WHERE 100 / (id - 300) <= 0 ORDER BY id LIMIT 1`
over 300 rows answers with an index scan, and gets 22012 without. Computing the unused outputs of a `MATERIALIZED` common table was tried and reverted,
because it raised errors that PostgreSQL does not ([QRY100](QRY100-unused-materialized-outputs.md)).
A split `avg` of floats also merges the minimum and the maximum, and fails if the square of their difference overflows; ClickHouse, MongoDB and Neo4j reject a fragment with values above 10^140,
which Shunter then computes. The KA33 lines of the conformance suite's `cases.txt` test these guards. Cost: two more partial aggregates, or one; not measured.

## Verdicts

- **KA30: fixed.** See [date-input](../date-input.md).
- **KA33: defined.** A query can succeed where PostgreSQL fails on a row or output that the result does not need, or in an `avg` whose overflow depends on the order of
  its rows. No returned value is wrong, and PostgreSQL leaves both orders open. It does reliably fail on some unused `MATERIALIZED` outputs, so this narrows
  "errors follow the reference". `skipsAFailingValueThatTheResultDoesNotNeed` asserts that the answer is PostgreSQL's for the query without that keyword.
  [The review](../verdict-review.md#sql) kept that part among the known issues: `ErrorDifferencesTest.failsOnAnUnusedMaterializedOutput` is an expected failure.
  Computing the whole table and giving 0A000 if only unneeded values fail was not built: it would refuse the queries of `computesNoOutputThatPostgresqlSkips` that PostgreSQL answers.
  No rule matches PostgreSQL, because its own outcome depends on its plan. On 18.6, with 1 to 300 in `t`,
  `WITH r AS MATERIALIZED (SELECT n, 1 / (n - 300) FROM t) SELECT count(*) FROM t WHERE n <= 2 AND n IN (SELECT n FROM r)` gets 22012 by default, and returns 2 without hash and merge joins.
  A join of `r` with an empty table returns 0 by default, and gets 22012 with those settings. Only single shapes, such as an aggregate of all of `r`, could be made to fail.
- **KA35: fixed.** The look-up needed the value's one source column, because two collations could have one name. The name of a collation that is not built in now includes
  its schema and definition, so any column of the value's type decides, and all that the statement uses are searched. Text of several such collations has the common
  type `text` and a conflict, as in PostgreSQL. Test: `comparesOneOfSeveralCollatedColumnsAboveASubquery`.
- **KA37: fixed.** See [emulated-catalogs](../emulated-catalogs.md). A backend's composite type stays `record`, and a result column lacks an interval's fields; the manual says both.
