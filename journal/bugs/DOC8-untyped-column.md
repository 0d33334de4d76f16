# DOC8: a null field stayed jsonb after updates had filled it

**Found by.** Independent testing of MongoDB, Neo4j and inferred schemas.

**Symptom.** `refund_reason` was returned with quotes, and a comparison with text got 22P02.

**Cause.** Only new documents were sampled, and the decoder accepted any value as jsonb.

**Fix.** A value in an untyped column is a mismatch: it starts a search for that column's values, which types it, and the
query runs again. Each discovery also searches for 100 ms. Cost: that search, for collections with such a column.

**Test.** `MongoChangingCollectionsTest.typesANullFieldThatAnUpdateHasFilled`.
