# CORE30: a suspended process that was cut off again fenced its successor

**Found by** independent testing of the fix of CORE16. The earlier process of a member was suspended, and then lost its links for 10 s. After the
repair it became the member, and the later process refused statements until it was restarted.

**Cause.** The 5 s for which the earlier process waits also passed while it heard no peer, so it took its own isolation for the failure of its successor.

**Fix.** The wait starts again after 1 s without a heartbeat, and ends only at a heartbeat. This only delays a claim, so the argument of CORE9
is unchanged.

**Cost.** If the later process fails while the earlier one is cut off, the takeover comes 5 s after the repair instead of at once.

**Test.** `ProcessRegistryTest.earlierProcessTakesOverOnlyWhileItHearsPeersThatMissItsSuccessor`.
