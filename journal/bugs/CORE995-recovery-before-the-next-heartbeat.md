# CORE995: a test forced a recovery before the next heartbeat

**Found by.** A full test run beside a busy loop per core.

**Symptom.** In the setup of `ClusterConflictTest`, `force-recover` of two nodes that both refused statements answered "the cluster has a majority and needs no recovery".

**Cause,** from the code. The command is refused while a reachable member's last heartbeat says that it is ready. That is up to 250 ms old, and the test did not wait for the next.

**Failed attempt.** The setups repeated the command after that refusal. They would have passed a command that refuses at random, so a review replaced the retry.

**Fix.** `ClusterConflictTest` waits until each survivor's latest heartbeat from the other says `NO_QUORUM`, and runs the command once. `SplitBrainTest` needs no wait: its survivors have restarted and were never ready.
The product is unchanged, since a member that was last heard as ready may still serve.

**Test.** None; the failure was seen once.
