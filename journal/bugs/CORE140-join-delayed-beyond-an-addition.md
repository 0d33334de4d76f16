# CORE140: a join that was delayed beyond a removal and an addition

**Found by** simulation seed 215503. Nothing was lost.

**Symptom.** Three members waited for `force-recover`, although only one had lost its disk.

**Cause.** The leader's own append of a dead process's `Join` took 3 s, and a removal and an addition of that member overtook it. The removal erases the member's incarnation, so [the check of CORE113](CORE113-delayed-join.md)
accepted the `Join`. The running process then counted its log as outdated, and a peer lost its disk before it had joined again.

**Fix.** The leader appends no change of the members while it has a `Join` pending. A stricter rule for applying a `Join` would need a new protocol format, since all members must apply it alike.

**Cost.** A change of the members waits for those commits.

**Limit.** The append would have to stay pending while another leader makes both changes, and its node is elected again.

**Tests.** `DelayedJoinTest`, `SimulationTest.ignoresAJoinThatIsDelayedBeyondARemovalAndAnAddition`.
