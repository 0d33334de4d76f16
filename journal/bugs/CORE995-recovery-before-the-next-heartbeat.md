# CORE995: a test forced a recovery before the next heartbeat

**Found by.** A full test run beside a busy loop per core.

**Symptom.** In the setup of `ClusterConflictTest`, `force-recover` of two nodes that both refused statements answered "the cluster has a majority and needs no recovery".

**Cause,** from the code. The command is refused while a reachable member's last heartbeat says that it is ready. That is up to 250 ms old, and the test did not wait for the next.

**Fix.** The two setups with more than one surviving node repeat the command after that refusal alone, which changes nothing. The product and the tests' assertions are unchanged.

**Test.** None; the failure was seen once.
