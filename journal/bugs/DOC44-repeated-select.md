# DOC42, DOC44: a MongoDB `SELECT *` ran again never, and then without a bound

**Found by.** Independent testing of the fix of KA15.

**Symptom.** At first, a field that a query met appeared only in the next query (DOC42). Once the query was repeated, it did
not end beside a writer of new field names, and took a run per field for 40 frequent fields of old documents (DOC44).

**Cause.** `QueryHandle` repeated the query while the columns changed, and a read recorded only its first 1,000 documents
with an unknown field.

**Fix.** A read records all such documents. New fields repeat a query a [bounded number of times](LIM13-field-of-the-second-run.md), and a volatile query never. Cost: documents with an unknown field are parsed twice; not measured.

**Test.** `MongoInferredRareFieldTest.returnsARareFieldOfAnOldDocument` and `refusesAQueryThatMeetsANewFieldInEveryRun`,
`MongoChangingCollectionsTest.findsAllUnknownFieldsInOneRead`.
