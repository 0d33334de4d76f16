# KC46: a restart during `add` can wait for removed nodes that are running (open)

**Found by** the simulation, in seed 16,770 alone of the seeds 5,000 to 24,999. It was not tried on real planners.

**Symptom.** A forced recovery leaves one of seven members. That member loses its leadership while it adds a second one, and no leader is elected again.

**Cause.** The election needs the added node's vote. Its configuration lists removed nodes, so it waits for their answers, as the
[restart rule](cluster-restart-rule.md) requires. It sends no heartbeats to removed nodes, and those whose configurations do not list it send none to it.

**Not fixed.** No attempt was made. By the code, deleting the removed nodes from `cluster.members` and restarting the added node ends the wait.

**Test.** `SimulationTest.recoversFromARestartDuringAnAdditionAfterAForcedRecovery`, marked as expected to fail.
