# CORE91: `force-recover` reported a failure after a successful recovery

**Found by.** Independent testing of the core.

**Symptom.** With three of five planners under SIGSTOP, `force-recover --timeout 25` printed "not all members are ready"
27 s after the survivors had become ready.

**Cause.** The 4 s timeout of a `Describe` call did not cover the handshake, which waits 10 s. Without a leader,
`ClusterAdmin` asked all contacts sequentially, and so judged a description that was 30 s old, after its deadline.

**Fix.** The timeout of `Client.startCall` covers the connection attempt. If the first contact names no leader, the others
are asked concurrently, so a description takes at most 8 s. Cost: in that case every contact gets a request.

**Test.** `UnresponsiveContactTest.confirmsAForcedRecoveryWithinTheTimeout`.
