# DOC25: each `SELECT *` of a selective MongoDB view scanned its collection (partly fixed)

**Found by.** Independent testing of the MongoDB fixes. The fix of DOC4 caused it.

**Symptom.** A look-up of 5 documents scanned 200,000, and took 204 ms instead of 20 ms.

**Cause.** The sample before each such query reads the view backwards, without an index, until it has 16 documents.

**Fix.** That sample is skipped while each source has the same size and newest document. Left: beside inserts, each query
still scans for up to 1 s, because new rows must be sampled before it. Cost: two small commands per source; not measured.

**Test.** `MongoChangingCollectionsTest.samplesAViewAgainOnlyAfterItsSourceHasGainedADocument`.
`samplesOnlyTheNewDocumentsOfAView` is an expected failure.
