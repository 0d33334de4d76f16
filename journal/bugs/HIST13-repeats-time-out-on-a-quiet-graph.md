# HIST13: long reads of Neo4j got 40001 on a graph that was quiet again

**Found by** independent testing of the fix of [HIST7](HIST7-neo4j-reads-wait-beside-writes.md), which caused it.

**Symptom.** 23 of 72 reports that overlapped the end of a load job got 40001, 8 to 25 s after their start.

**Cause.** Their repeats queued, and the wait behind repeats that succeeded used up the 5 s.

**Fix.** The limit does not apply while the bookmark has been seen unchanged for over a second.

**Cost.** Such repeats run one after the other. Releasing them together was rejected, because they have lent their slots to others.

**Test.** `Neo4jSnapshotTest.repeatsAReadBeyondTheTimeBudgetOnceWritersHaveStopped`.

**Superseded** by [the plugin](../neo4j-plugin.md), which also deleted the queue of repeats, its time budget and their tests.
The current tests are `Neo4jPluginTest`, `Neo4jWriterTest` and `Neo4jSnapshotTest`.
