# LIM13: `SELECT *` lacks a field of a row that it returns

**Found by.** Independent testing of the documented caveats.

**Symptom.** Beside a writer of new MongoDB fields, 5 of 6 results lacked a field of the returned row. The query should return it, or fail with 40001.

**Cause.** `QueryHandle` repeats a query once for new fields, and does not check the second run.

**Fix.** Every run is checked. After four runs that each found a new field, the query gets 40001 with the remedies. An unbounded loop would not end ([DOC44](DOC44-repeated-select.md)).

**Cost.** Up to four runs instead of two. A field that a concurrent query of the table has found also counts as new.

**Tests.** `MongoInferredRareFieldTest.returnsAFieldThatOnlyTheSecondRunMeets` and `refusesAQueryThatMeetsANewFieldInEveryRun`.
