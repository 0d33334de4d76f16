# KC44: a leader that removed itself from the voters could hang for a day

**Found by** the work on KC21. If the leader fails after a member's removal and before the change of voters, the removed member can be elected.
It then hung, and a recovering member waited for it.

**Cause.** Ratis closes a leader that is no voter any more. It holds the server's monitor while it waits for the executor of appends, and
a pending append waits for that monitor.

**Fix.** `MembershipChanger` never removes its own node. It transfers leadership to a member that has the whole log, which then changes the voters.

**Cost.** One more change of leader in that case.

**Test.** `SimulatedRaft` fails any simulation in which a leader removes itself, such as the removal in `RemovalTest`.
