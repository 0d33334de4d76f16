# CORE114: a replaced process votes after every peer has restarted

**Found by** simulation seed 119252. **Open.**

A member's successor takes part in Raft, but is cut off before it has joined. Both peers restart, and so forget its claim. The old process still counts as joined, and its vote elects a leader in term 9,
while the successor can campaign from term 7. The checker reports `NO_FORGOTTEN_VOTE`, and without that check `NO_FORGOTTEN_ENTRY`.

No fork or loss was observed, since the run ends there. Whether one can follow, or the checker only examines the wrong machine, is undecided.

**Test.** `SimulationTest.countsNoVoteOfAReplacedProcessAfterEveryPeerHasRestarted` is expected to fail.
