# DOC994: MongoDB rejected a transaction of `MongoOldestChangeStreamTest`

**Found by.** A full test run beside a busy loop per core.

**Symptom.** The test's own insert of 36 MB failed with "transaction is too large and will not fit in the storage engine cache", after 1,103 of 1,200 documents. No product code was involved.

**Cause.** The test servers had a cache of 256 MB. WiredTiger rolls a transaction back that keeps its uncommitted data above the eviction thresholds, which are 10 to 20% of the cache. That the outcome depends on timing is inferred from the earlier passes.

**Fix.** The test servers may use 1 GB. The transaction and the assertions are unchanged.

**Test.** `appliesATransactionOfManyBatchesAndResetsAfterAHugeOne`; the failure was seen once.
