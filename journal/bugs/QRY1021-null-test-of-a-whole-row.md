# QRY1021: `t IS NOT NULL` on a Neo4j table found no new property

**Found by.** Independent testing of the engines.

**Symptom.** After one of 3,000 nodes had gained a property, `count(*) ... WHERE t IS NOT NULL` stayed 3000 instead of 1.

**Cause.** The test became one test per column. That of `element_id` was dropped and the others were pushed, so no statement returned the whole row, which is what searches for other properties.

MongoDB had the bug too, wherever the query did not return the changed document, as for `NOT (t IS NOT NULL)`.

**Failed attempt.** In a statement with `*` or a whole row and an inferred table, `IS NOT NULL` of a row also passed that row to a function in the planner. Its independent testing found two regressions:

- QRY1270: the condition for that depended on how much of the statement was bound, so equal tests in the select list and `GROUP BY` no longer matched, and valid queries got 42803.
- QRY1271: tests of other backends' rows lost their pushdown.

**Fix.** The expression stays as it is, so matching and pushdown cannot change. The binder only records the row's table, and each execution first scans it for any field without a column,
by the search of [QRY1211](QRY1211-undiscovered-field-and-outer-column.md). A row of a subquery or a view counts for each inferred table of the statement that has no more columns than it.

**Cost.** That scan, also for a look-up; not measured. Its limit of 5 s is the open part of QRY1211.

**Tests.** `UndiscoveredFieldTest.findsTheFieldForATestOfTheWholeRow` and `MongoAbsentFieldTest.findsAFieldOfASubdocumentForATestOfTheWholeRow`.
