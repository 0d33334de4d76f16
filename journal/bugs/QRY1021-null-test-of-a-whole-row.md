# QRY1021: `t IS NOT NULL` on a Neo4j table found no new property

**Found by.** Independent testing of the engines.

**Symptom.** After one of 3,000 nodes had gained a property, `count(*) ... WHERE t IS NOT NULL` stayed 3000 instead of 1.

**Cause.** The test became one test per column. That of `element_id` was dropped and the others were pushed, so no statement returned the whole row, which is what searches for other properties.

**Open. An attempt was undone.** In a statement with `*` or a whole row and an inferred table, `IS NOT NULL` of a row also passed that row to a function in the planner. Its independent testing found two regressions:

- QRY1270: the condition for that depended on how much of the statement was bound, so equal tests in the select list and `GROUP BY` no longer matched, and valid queries got 42803.
- QRY1271: tests of other backends' rows lost their pushdown.

Untried: decide by the operand alone, whether its fields come from the whole row of an inferred table.

**Second failed attempt.** A scan of the table before each execution left the expression unchanged, and gave the right answers. It was [undone](QRY1211-undiscovered-field-and-outer-column.md), since a look-up of one row then took 5 s.
It also showed that MongoDB has the bug wherever the query does not return the changed document, as for `NOT (t IS NOT NULL)`.

**Test.** `UndiscoveredFieldTest.findsTheFieldForATestOfTheWholeRow` is an expected failure.
