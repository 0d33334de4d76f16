# DOC4: `SELECT *` lacked a new field

**Found by.** Independent testing of MongoDB, Neo4j and inferred schemas.

**Symptom.** A field in 90% of a time series or view had no column. Neither had one in a full capped collection, or in 1,500
new nodes after 20,000.

**Cause.** Views were sampled only at their start, collections only if their count grew, and labels only after 10% of growth.

**Fix.** `NewDocumentSampler` reads backwards to the documents that were the newest before, a time series by its time field.
Neo4j's last elements are summarized whenever their count grows. A time series keeps its columns after `collMod`, and loses
them when it is recreated: `SchemaKeys` ties its key to the UUID of its buckets. Cost: `SELECT *` reads at least 16 more
documents; not measured.

**Test.** `MongoChangingCollectionsTest.samplesNewDocumentsWhoseCountIsUnknown`, `Neo4jInferenceTest.samplesASmallGrowth`.
