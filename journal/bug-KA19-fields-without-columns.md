# KA19: some fields had no column

**Found by.** A review of the documented limits.

**Symptom.** `SELECT *` lacked top-level MongoDB fields such as `a.b` and `$c`, and Neo4j's ZONED TIME and VECTOR properties.

**Cause.** Such a name cannot be part of a MongoDB path, and the two types have no counterpart in Shunter.

**Fix.** Such a field has an encoded path that no query uses: a `find` returns the whole document, and Shunter evaluates
all operations on the column. Samples search it with `$getField`. A ZONED TIME is a `jsonb` string; as `text`, a search of
an index would miss it. Both kinds of facts have their own key, which an older planner ignores: it would query the encoded path,
and fail on the time. Open: VECTOR, which only Enterprise Edition stores, so that no test could be written. Cost: a query that
reads such a MongoDB field pushes only filters, sorts and limits on other fields; not measured.

**Test.** `MongoChangingCollectionsTest.servesFieldsWithADotOrADollarSign` and `searchesAFieldWithADotAndItsFractions`,
`Neo4jInferenceTest.servesAZonedTimeAsAJsonString`.
