# KC13 = KA21, KC6: reads of Neo4j fail beside a writer of any label

**Found by** the benchmark with writers, and the fault runs. **Open without the plugin.**

**Symptom.** A read that is longer than the intervals between commits gets 40001, even if the commits concern other labels. After an outage, 8 queries got 53000 (KC6).

**Cause.** Community Edition does not tell a reader what a commit changed, so only an interval without commits proves a read
([neo4j-snapshots](../neo4j-snapshots.md#what-can-be-proven-without-a-declaration)). No exact answer is possible without a declared `version` or `append_only`.
KC6 is the documented limit of 64 waiting repeats, which the backlog after an outage can exceed.

**What changed.** The refusal is [prompt](HIST7-neo4j-reads-wait-beside-writes.md). The limit of 64 does not apply for 25 s after a refused connection; a slow server that refuses none can still reach it.

**Tests**, expected to fail: `Neo4jWriterTest.queryBesideAWriterOfAnotherLabelIsAnswered`, `Neo4jSnapshotTest.refusesNoReadOfTheBacklogAfterAnOutage`.

**Superseded** by [the plugin](../neo4j-plugin.md), which also deleted the queue of repeats, its time budget and their tests.
The current tests are `Neo4jPluginTest`, `Neo4jWriterTest` and `Neo4jSnapshotTest`.

**What remains of KC6.** No read gets 53000. But concurrent repeats share one allowance of 4 s, so dozens of short reads can get 40001 although one repeat would prove each.
`Neo4jSnapshotTest.repeatsEachOfManyConcurrentReadsOnce` is an expected failure. It holds 24 reads for 2 s each, so that it does not depend on timing.

**Seen in a full test run** beside a busy loop per core: `Neo4jSnapshotTest.keepsAnInvariantBetweenThePartsOfASearchOrScan` got this 40001 once, although its writer commits at twice the median duration of a read. Probably the reads slowed down after that was measured. That is not proven, since a wrong estimate gives the same error.
An expected failure would have passed a connector that refuses every read, and a second measurement one that refuses now and then. Reviews rejected both.

A proxy now commits before two chosen requests of each read, in 15 combinations, on one connection and on several. No error is tolerated.
The former scan of 2,000 nodes had only one part; the test now asserts three. With the comparison of bookmarks removed, each of its four cases fails at its first read.
