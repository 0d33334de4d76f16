# LIM13: a Neo4j property of empty lists has no column

**Found by.** Independent testing of the documented caveats.

**Symptom.** For nodes with `holds: []`, `to_jsonb(d) ? 'holds'` is false, and the name gets 42703.

**Cause.** An empty list has no element type, so `GraphTypes.inferType` proposed no column.

**Fix.** Such a property gets the stored type name `text []`, which is served as `text[]` and widens to [another array type](USER840-stray-value-after-empty-lists.md).
MongoDB's `unknown` was not used: a planner of an earlier release cannot parse it in a graph, and its whole discovery would fail.

**Cost.** `SELECT *` has the further column. During a rolling upgrade, only an upgraded planner widens it.

**Test.** `Neo4jInferenceTest.servesAPropertyThatHoldsOnlyEmptyLists`.
