# LIM37: Neo4j's snapshot tests had become weaker

**Found by.** A review of the tests that had been changed.

**Symptom.** `Neo4jSnapshotTest` checked its invariant with 4 sessions instead of 32, and three tests of 30 repeats were deleted.

**Cause.** [The plugin](../neo4j-plugin.md) replaced the queue of repeats. Without the plugin, a read now gets 40001 sooner ([HIST7](HIST7-neo4j-reads-wait-beside-writes.md), KC13), and the tests were changed to fit.

**Fix.** The stricter cases exist again, as expected failures for that 40001 alone. A wrong sum fails them. One test stands for the three that were deleted. The product is unchanged, so there is no cost.

**Remains.** HIST7 and KC13 are open. The case with 32 sessions is intermittent, so it cannot show that KC13 is fixed.

**Tests.** `Neo4jSnapshotTest.keepsAnInvariantInManyConcurrentSessions` and `repeatsAShortReadThirtyTimes`.
