# CORE9 = ADM1: the old process of a replaced member was never fenced

**Found by** independent testing of the cluster core and of the operator's tools. **Symptom:** a frozen member was started elsewhere and later resumed. Each
process formed a majority, versions went backwards, and confirmed views were lost. **Cause:** a member was only a name, and [the restart rule](../cluster-restart-rule.md) assumes that the earlier process has ended.

**Fix.** Each process has a claim to its name, and every heartbeat carries the highest claim per name (`ProcessRegistry`). Only heartbeats pass between a node and a lower claim's holder.
A starting process raises its claim above all that its witnesses know, and counts only answers to that claim. For them the old process has then ended, and every majority includes one of them.
A node that has missed this learns the claim with the witness's new token before it can count that witness's vote. It learns who joined last with the view, before it can count acknowledgements.
A process stops for good once a higher claim shows that its holder ran later. Any other higher claim suspends it for 5 s, since the holder may be an earlier process that no witness met.

**Rejected or failed.** Fencing by the committed `Join` alone leaves the time before the commit open. In the simulation, two starting processes raised their claims forever, so the lower id waits;
and an old process overtook its successor while it was cut off, or on a stale peer's report, so it raises its claim only after news and its epoch only with sufficient witnesses.

**Limits.** Processes of releases without claims are not fenced. Witnesses that restarted forgot the claim, which [CORE114](CORE114-vote-of-a-replaced-process.md) fixed.

**Cost.** Heartbeats grow by about 35 bytes per member, and a restart can take one more exchange of them; not measured. No stored format changes.

**Tests.** `SplitBrainTest.stopsTheOldProcessOfAMemberThatWasStartedElsewhere`, and the simulation's `REPLACE_PROCESS`. With ADM2's fault, it failed 46 of 300 seeds before the fixes.

**A later fork** showed in 1 of about 37,000 simulated runs. Of three members, one was replaced while its old process was cut off, a second was then replaced with an empty disk, and the third restarted.
No witness remembered the successor's claim. The old process saw in the view that another incarnation had joined, restarted its replication, and then counted as an ordinary restarted witness.
It now reports its log as outdated until it joins again, and counts like an empty disk (`SimulationTest.countsNoReplacedProcessAsAnIntactWitness`).
It does not stop for good, since the other incarnation can be a dead predecessor whose `Join` was delayed.
