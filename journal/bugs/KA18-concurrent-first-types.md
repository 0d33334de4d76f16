# KA18: two planners could store unrelated types for a new field

**Found by.** A review of the design; reproduced with two planners and an update between their first queries.

**Symptom.** A column that one planner had served as `bigint` became `jsonb` in MongoDB, or the last type by name in Neo4j.

**Cause.** A planner served a type before the model had it, and the model stored the union of all planners' facts.

**Fix.** The trainer drops a type that is neither wider nor narrower than one that the field has. A discovery publishes its tables
only once the model has their types; if the model has other ones, the planner forgets its own and discovers again. The format of
facts is unchanged. Older planners would keep a dropped type, so the trainer drops none below model format 4.

**What is left.** Queries must not fail for this race, so a planner does not wait for longer than 3 s, nor before it has first joined a majority.
A type that it serves then can still be replaced by the stored one. The stored type only widens.

**Cost.** A discovery that finds a new or wider type waits for a training round, of which there are two per second; not measured.

**Tests.** `MongoSchemaReplicationTest.keepsTheTypeThatOnePlannerHasServed`, `SchemaReplicaTest` and
`SchemaFactTrainingTest.storesOnlyTheFirstOfUnrelatedTypes`. `SchemaReplicaTest.servesOnlyTheTypeThatTheModelStores` is expected to fail in both remaining cases.

**Verdict**, with [committed columns](../committed-columns.md); it replaces the open points above. Fixed. A discovery builds its tables from the committed entries alone, and has no timeout. Tests: `InferredCatalogTest.servesNothingBeforeItsCommit` and `MongoSchemaReplicationTest.keepsTheTypeThatOnePlannerHasServed`.
