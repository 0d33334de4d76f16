# HIST1001: `cluster replace` could not replace a member whose disk hung

**Found by.** Independent testing of the cluster under disk faults.

**Symptom.** In a cluster of three, the command retried until its timeout, and reported that 2 of 4 members would be available.

**Cause.** The command removed first only an unreachable member, while the leader also refused to add first beside a hung disk.

**Fix.** Both use the leader's `AvailabilityCheck`. It also counts a recovering member as unavailable, so `add` waits for a restart to end.

**Cost.** One field in an operator's request and one in the response. With a leader of an earlier release, the order is as before.

**Test.** `HungDiskMembershipTest`. No test adds a member beside a recovering one.
