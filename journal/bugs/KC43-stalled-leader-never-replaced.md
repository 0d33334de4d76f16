# KC43: a stalled leader that nobody could replace never resumed

**Found by** the seeded simulation (seed 2973), once the heartbeats of KC41 had changed its schedules.

**Symptom.** During the removal of one of four members, training stopped for good, although every node was up.

**Cause.** A stalled leader stops replicating, so that the others elect a successor. They needed the vote of a node with a longer log. The leader resumes
after 8 s without any leader, but it counted itself as one: it kept appending proposals, and Ratis deposes only an idle leader.

**Fix.** A stalled node that still leads after 8 s replicates for 2 s, and then yields again.

**Test.** `SimulationTest.keepsEveryInvariantUnderFaults`.
