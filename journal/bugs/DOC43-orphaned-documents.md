# DOC43: after chunk migrations, each look-up scanned the donor's orphaned documents

**Found by.** Independent testing of the fix of HIST16.

**Symptom.** With 5.5 million orphaned documents, each look-up by `_id` failed with HV00N after 4.5 s.

**Cause.** The wait for the shards' majorities was a `find` of one document. A shard scans up to its first owned document.

**Fix.** The wait is a `count` without a query, with `majority` and `afterClusterTime`. It reaches every shard of the collection
and reads only metadata. A time series still reads up to its first owned bucket, and the check that follows a replacement of
a collection up to its first owned document. Cost: not measured.

**Test.** `MongoShardedClusterTest.readsNoOrphanedDocumentInALookup`.
