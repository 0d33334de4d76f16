# KA19: some fields had no column

**Found by.** A review of the documented limits.

**Symptom.** `SELECT *` lacked top-level MongoDB fields such as `a.b` and `$c`, and Neo4j's ZONED TIME and VECTOR properties.

**Cause.** Such a name cannot be part of a MongoDB path, and the two types have no counterpart in Shunter.

**Fix.** Such a field has an encoded path that no query uses: pipelines, type checks and samples read it with `$getField`.
Evaluating all its operations in Shunter was tried first, and lost the pushdown of sorts for `SELECT *`. A ZONED TIME is a `jsonb` string; as `text`, a search of
an index would miss it. Both kinds of facts have their own key, which an older planner ignores: it would query the encoded path,
and fail on the time. Open: VECTOR, which only Enterprise Edition stores, and which Bolt 5 sends as a placeholder without its values. Cost: not measured.

**Test.** `MongoChangingCollectionsTest.servesFieldsWithADotOrADollarSign` and `searchesAFieldWithADotAndItsFractions`,
`Neo4jInferenceTest.servesAZonedTimeAsAJsonString`. `infersAColumnForAVector` is an expected failure.

**Verdict**, with [committed columns](../committed-columns.md); it replaces the open points above. Refused. A VECTOR property is listed as `double precision[]`, and reading a value raises 0A000. No stored vector was tested, since only Enterprise Edition stores one. Test: `Neo4jInferenceTest.listsAVectorColumnAndRefusesItsValues`.
