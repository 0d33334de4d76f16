# KC46: a restart during `add` waited for removed nodes that were running

**Found by** the simulation, in seed 16,770 alone of the seeds 5,000 to 24,999. It was not tried on real planners.

**Symptom.** A forced recovery leaves one of seven members. That member loses its leadership while it adds a second one, and no leader is elected again.

**Cause.** The election needs the added node's vote. Its configuration lists removed nodes, so it waits for their answers, as the
[restart rule](../cluster-restart-rule.md) requires. It sends no heartbeats to removed nodes, and those whose configurations do not list it send none to it.

**Fix.** Until it has joined, a node also sends heartbeats to the configured nodes that its disk reports as removed. They then answer.
The rule is unchanged, so a listed node that does not run is still awaited ([ADM2](ADM2-backup-of-smaller-cluster.md)). The seeds 5,000 to 16,999 pass.

**Cost.** Those heartbeats, during a recovery; not measured.

**Tests.** `PeersTest`, and `SimulationTest.recoversFromARestartDuringAnAdditionAfterAForcedRecovery`.
