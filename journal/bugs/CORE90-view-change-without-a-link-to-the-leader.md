# CORE90: a follower that was cut off from the leader alone could change no view

**Found by.** Independent testing of the core.

**Symptom.** The follower was ready and answered queries, but each `CREATE VIEW` on it got 08007 after 15 s.

**Cause.** `DefinitionService` sent a change only to a directly reachable leader.

**Fix.** Without one, each retry goes to a random reachable member that follows a leader, whose service
`definitions.forward` passes it on, for one hop. A duplicate has no effect, because a change names its base revision.
Cost: one more peer service. A member of commit 98c91eca ignores the request, and the next retry follows after 1 s; if
only such members reach the leader, the result is 08007 as before.

**Test.** `PartialConnectivityTest.changesDefinitionsOnAFollowerThatIsCutOffFromTheLeader`.
