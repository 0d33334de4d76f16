# DOC7: queries used the description of a replaced collection

**Found by.** Independent testing of MongoDB, Neo4j and inferred schemas.

**Symptom.** A collection that was replaced by one with a collation compared text by it, and a renamed one was empty.

**Cause.** Nothing tied a command to the collection that was discovered.

**Fix.** Each query verifies the UUID, or the view's definition, of everything that it reads, and otherwise runs again after
a discovery. `collectionUUID` was rejected, since it covers neither views nor `$lookup`. Cost: one `listCollections` per
table beside the command, shared among the queries of one snapshot time; not measured.

**Test.** `MongoChangingCollectionsTest.detectsAReplacedCollectionAndARedefinedView`.
