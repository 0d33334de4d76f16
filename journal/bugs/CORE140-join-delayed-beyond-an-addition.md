# CORE140: a join that is delayed beyond a removal and an addition

**Found by** simulation seed 215503. **Open.** Nothing is lost.

**Symptom.** Three members wait for `force-recover`, although only one has lost its disk.

**Cause.** Inferred from the trace of states. A member restarted, and was removed and added again within 3 s. The removal erases its incarnation, so [the check of CORE113](CORE113-delayed-join.md)
accepts the delayed `Join` of its dead process. The running one counts its log as outdated until it joins again, and a peer lost its disk before that.

**Workaround.** Restart the intact member that the error names, since the mark is only in memory.

**Test.** `SimulationTest.ignoresAJoinThatIsDelayedBeyondARemovalAndAnAddition` is an expected failure.
