# CORE4: a delta above 16 MB stopped all training

**Found by** independent testing of the cluster core, with wide inferred schemas in MongoDB.

**Symptom.** No observation reached a model, nothing was logged above `debug`, and a restarted planner could not rejoin.

**Cause.** A round was bounded in records, and Raft refuses an entry above 16 MB. The refusal was swallowed, and every leader repeated the same round.

**Fix.** `TrainingRun` halves the round until its delta fits: first by batches, then within a batch. It trains a batch's last records first, because members keep a batch until
its first record is trained; so no format changes. A single record whose delta is too large is rejected with an error. No real one is known: records have at most 64 kB.
A failed append is a warning, unless the leader has changed.

Halving alone was not enough on a busy machine: the trainer copied the round's facts once per observation, so it builds their union in one pass.

**Limit.** If a release that cannot split batches takes over in the middle of a split one, it trains those last records again.

**Cost.** An oversized round is trained once per halving; not measured.

**Tests.** `TrainingProgressTest.splitsARoundWhoseDeltaExceedsARaftEntry` and `continuesAfterARecordWhoseOwnDeltaIsTooLarge`, and `SchemaFactTrainingTest`.
