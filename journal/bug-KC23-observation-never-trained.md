# KC23: a failed training rejected harmless observations

**Found by** a review of the documented limits.

**Symptom.** `get_observation_version` stayed NULL for every observation of a round whose training had failed.

**Cause.** `TrainingRun` searched for records that fail alone. If it found none, because the failure was temporary or needed several records, it rejected all of them.

**Fix.** It then trains half of the round, and leaves the rest for the next one. Only a record that fails twice, the second time alone, is rejected, and the leader logs the error.

**What remains.** A record that the trainer cannot read or process cannot be in a model. Keeping it would block the barrier of every restart, and stopping would let one query end the cluster.
No query is known to produce one: members write only formats that all of them read.

**Cost.** None without a failure.

**Tests.** `TrainingProgressTest.trainsRecordsThatFailOnlyInCombination` and `repeatsATrainingThatFailedOnce`.
Expected to fail: `SingleNodeTest.trainsAConfirmedRecordOnWhichTheMachineFails`.
