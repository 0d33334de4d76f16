# QRY3: a correlated subquery over equal values with different texts found no rows

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** A count that was correlated with a `UNION` of `numeric(8,2)` and `numeric(8,1)` was 0 in 80 of 200 executions.

**Cause.** `DomainJoin` evaluated its left input twice and joined the results on the values' texts. Each evaluation kept whichever
of 1.0 and 1.00 came first.

**Fix.** `PlanProperties.isRepeatable` accepts only scans that a connector declares stored (`Table.Stored`), and aggregations
without a type for which `Types.hasSeveralSpellings` holds. Any other input is evaluated once, as a common table. `DomainJoin` can
now evaluate a correlated common table for the whole domain, since nested subqueries would otherwise run once per outer row.

**Cost.** Only PostgreSQL tables are declared stored. For the other engines, the left input of a domain join and the input of
grouping sets with `DISTINCT` aggregates are read into Shunter. Not measured.

**Test.** `QueryLoweringTest.correlatesWithEqualValuesOfDifferentTexts`.
