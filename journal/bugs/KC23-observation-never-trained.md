# KC23: a failed training rejected harmless observations

**Found by** a review of the documented limits.

**Symptom.** `get_observation_version` stayed NULL for every observation of a round whose training had failed.

**Cause.** `TrainingRun` searched for records that fail alone. If it found none, because the failure was temporary or needed several records, it rejected all of them.

**Fix.** It then trains half of the round, and leaves the rest for the next one. Only a record that fails twice, the second time alone, is rejected, and the leader logs the error.

**Second fix.** The real trainer must not fail at all. Of 30,000 rounds of observations with extreme values of every kind, in every format, only
those with an empty schema fact failed, because it was taken for a removal. That is fixed, so no observation that the codec can write is known to fail.

**Verdict: defined**, in docs/cluster.md. No known input triggers it, and the test uses a machine that throws for one record in every call. No model contains
that record, so reporting a version for it would be false. Keeping it untrained would block the barrier of every restart, and stopping would let one query end the cluster.

**Cost.** None without a failure.

**Tests.** `TrainingProgressTest.trainsRecordsThatFailOnlyInCombination` and `repeatsATrainingThatFailedOnce`; `ExtremeValueTest.trainsEveryObservation`.
`SingleNodeTest.reportsNoVersionForARecordOnWhichTheMachineFails`.
