# QRY1021: `t IS NOT NULL` on a Neo4j table found no new property

**Found by.** Independent testing of the engines.

**Symptom.** After one of 3,000 nodes had gained a property, `count(*) ... WHERE t IS NOT NULL` stayed 3000 instead of 1.

**Cause.** The test became one test per column. That of `element_id` was dropped and the others were pushed, so no statement returned the whole row, which is what searches for other properties.

**Fix.** In a statement with `*` or a whole row and an inferred table, `IS NOT NULL` of a row also passes that row to a function in the planner. `IS NULL` needs none, since a stored row always has an id.

**Cost.** Such a test transfers the rows that pass it, also for the statement's other tables.

**Test.** `UndiscoveredFieldTest.findsTheFieldForATestOfTheWholeRow`.
