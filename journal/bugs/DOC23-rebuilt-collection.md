# DOC23: after each `$out`, queries waited for a discovery

**Found by.** Independent testing of the MongoDB fixes.

**Symptom.** Queries of a collection that was rebuilt every second took up to 11 s, and some failed with 40001.

**Cause.** The DOC7 fix rejected every other UUID, and the retry waited for a discovery of the whole database.

**Fix.** A replacement is accepted if its options are equal, and a new sample of it gives the same columns. It must also have
a document at the query's snapshot, which could lie between two renames. Other replacements need a discovery. Cost: one sample
per replacement, and one `find` per query until the next discovery.

**Test.** `MongoSamplingTest.needsADiscoveryOnlyIfAReplacementHasOtherColumns`,
`MongoShardedClusterTest.acceptsAnEquivalentReplacementUnlessTheSnapshotLacksTheCollection`.
