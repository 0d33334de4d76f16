# KA15: `SELECT *` can lack a rare field

**Found by.** Reviews of the design. It is reproduced by an expected failure in `MongoChangingCollectionsTest`.

**Partly fixed.** `SELECT *` lacked a field that no sample had met. A MongoDB `find` of all columns fetches whole
documents, and the decoder reports those with an unknown field, which becomes a column. So does a pipeline that only filters, sorts,
limits and adds computed columns. Open: a pushed join, union or grouping returns no whole documents, nor does Neo4j. Cost: such a
command is never covered by an index; not measured. Tests: `findsAFieldThatOneOldDocumentHasGained` and `findsARareFieldThroughAnAggregation`.
The repeat for a new field gave 0A000 to a client that had described the statement; it keeps the first result (`InferredQueriesTest.answersADescribedQueryThatMeetsARareField`).

**Verdict**, with [committed columns](../committed-columns.md); it replaces the open points above. Fixed. Over a scan of all columns, MongoDB is sent no join, union or grouping. Neo4j returns each element's properties without a column, and is sent only operators that keep the element. A described or volatile statement that meets a new field gets 0A000. Tests: `MongoChangingCollectionsTest.findsARareFieldThroughAJoinAUnionOrAGrouping`, `Neo4jInferenceTest.findsAPropertyThatOneOldElementHasGained` and `MongoInferredRareFieldTest.refusesADescribedQueryThatMeetsARareField`.
