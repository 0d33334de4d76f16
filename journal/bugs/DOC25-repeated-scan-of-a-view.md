# DOC25: each `SELECT *` of a selective MongoDB view scanned its collection

**Found by.** Independent testing of the MongoDB fixes. The fix of DOC4 caused it.

**Symptom.** A look-up of 5 documents scanned 200,000, and took 204 ms instead of 20 ms.

**Cause.** The sample before each such query reads the view backwards, without an index, until it has 16 documents.

**Fix.** That sample is skipped while each source has the same size and newest document. After inserts, `ViewSourceSampler` reads the ids of the new documents,
and applies the view's pipeline to those alone. Cost: two small commands per source, and two more after inserts; not measured.

The view itself is still read, for up to 1 s, where its sources do not tell which rows are new: it groups or sorts, has a collation or an unreadable source,
a joined collection has changed, the previously newest document is gone, or there are 10,000 new ones.

**Test.** `MongoChangingCollectionsTest.samplesAViewAgainOnlyAfterItsSourceHasGainedADocument`,
`samplesOnlyTheNewDocumentsOfAView` and `samplesTheNewDocumentsOfAViewThroughAllItsPipelines`.
