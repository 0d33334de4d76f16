# OPS1482: a planner whose syncs hung kept its peers' observations without a bound

**Found by.** Suspected in an independent test, and then reproduced.

**Symptom.** A planner's `fsync` calls hung, while writes to its preallocated batch log completed. It refused statements at 128 MB of observations, but its heap kept growing, by 12 MB in 12 s, while a peer served queries.
If those writes hang too, the existing bound of 32 MB holds.

**Cause.** A node drops a batch when its own Raft log reports it as trained, and that log hung. The bound covered only unsynced batches.

**Fix.** While its disk is stalled, a node stores and acknowledges no batch beyond the 128 MB at which it refuses statements. Such a node already counts for no majority. Cost: none.

**Test.** `BatchStoreTest`. On a planner process, the heap then stayed at 191 MB for 160 s of load, and the planner became ready when the disk recovered.
