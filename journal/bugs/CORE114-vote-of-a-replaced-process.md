# CORE114: a replaced process votes after every peer has restarted

**Found by** simulation seed 119252. **Fixed.** The log could fork, and lose committed entries. The checker was right.

A member's successor takes part in Raft, but is cut off before it has joined. Both peers restart, and so forget its claim. The old process still counts as joined, and its vote elects a leader in term 9,
while the successor can campaign from term 7. The checker reports `NO_FORGOTTEN_VOTE`, and without that check `NO_FORGOTTEN_ENTRY`. Without both, this seed passes: a fork needs one more partition.

**Cause.** [CORE9](CORE9-unfenced-process.md) argues that every majority includes a witness for which the old process has ended. That is a promise of the witness, like a vote, but it is kept only in memory.
A witness that restarts has forgotten it, and still counts as intact. Two processes then vote under one name, and two majorities need no common process.

Every schedule below needs both processes to run, and the old one never to hear of the new claim.

## Schedules that fork

O is the old process, S its successor, and A (the leader), B and C the other members. O is cut off before S starts. Each schedule was scripted on the simulation and run once before the fix.

| | Schedule | Result | Control |
|---|---|---|---|
| 1 | Three members. A restarts as S starts. S is cut off once it votes, before its `Join`. A and B restart with intact disks, and recover with O. Partition {A, O} from {B, S} | A confirms 10 observations. `ONE_LOG`: term 7 commits index 19, and term 6 index 26 (with the two earlier checks disabled) | B does not restart: no violation |
| 2 | Three members. B receives no Raft entries. S recovers fully, confirms 25 observations, and is cut off. B restarts, A restarts with an empty disk, and both reach O | `ONE_LOG`: term 4 commits index 6, after term 2 committed index 20 | O is stopped: A and B wait |
| 3 | Four members. C is cut off with O. S joins through A and B. B restarts with an empty disk, on the side of O and C | `ONE_LOG`: term 4 commits index 7, and term 2 index 11. Neither S nor A was serving | O is stopped: no violation |

Views and catalog entries are confirmed by a commit alone, so either side's can be lost. The runs end at the fork, and did not follow it to a client.

## Options

| Option | Verdict |
|---|---|
| Check the machine that voted, instead of the member's latest one | Hides schedule 1 until its last step |
| A process that has not joined recovers again whenever a peer restarts | Not run. It addresses schedule 1 only, since S has joined in the others |
| Any other rule without stored state | Cannot close schedule 2. O, A and B are in the state of a run without S, in which one empty disk must not stop the cluster |
| Store the claims | A prototype, which copied them to the simulated disk at each heartbeat, passes seed 119252 and schedules 1 and 2. Schedule 3 still fails |

## Fix

1. Each node stores the highest claim per name in the file `claims`. A missing or damaged file means no claims, as on an old disk, so released directories open unchanged. No message changes.
2. A node fences a lower claim at once, as before. It takes a peer's new token only while all its claims are durable. So every witness has stored the claim that it answers,
   and a node accepts no entry from a newly reachable leader before it has stored that leader's claims. The write runs outside the protocol's thread, since a disk can hang.
3. A recovering node stores the claims of its witnesses before it leaves `CLOSED`. An old or empty disk thus regains them, as it regains the term.
4. It also needs answers from a majority of the voters without itself, or from all (`Witnesses.canAdmitProcess`). For an odd number, sufficient witnesses already imply that.
5. A process that has taken part in Raft and then outbids a claim reports its log as outdated. If it has joined, it still stops for a successor, and raises its epoch only with sufficient witnesses.

At most f voters, the old process included, then lack the claim. Every sufficient set of witnesses has f + 1 intact ones, so one of them knows it.

The file names its cluster, and the first heartbeat decides whether it applies. The first design loaded it unconditionally. But a node with an empty log can restart into another cluster with the same names,
where the stored epochs would stop the running processes for good.

Step 4 counts voters, not the view's members. Counting members would match the barrier, and so never add a wait, but the argument fails while a change has reached only the view.

Steps 1 to 4 passed 50 seeds per schedule, and forked in one of 20,000 runs. O heard S's first claim, whose epoch of 0 proves no order, and outbid it after 5 s. It then counted as starting,
raised its epoch while it was cut off, and later displaced S with a log that counted as intact. That led to step 5.
Marking the log of a process that has never joined was tried too. A stale uptime then made a dead predecessor look later, and one empty disk stopped the cluster.

## What each step gains

`ReplacementTest` runs the three schedules and a random one, for 2 to 8 members. With 50 seeds per schedule and size:

| Step left out | Failures |
|---|---|
| 1 | Schedule 1 for 2 to 7 members, schedule 2 for 3, 4, 5 and 7, the random one for 2 to 6, and seed 119252 |
| The waits of 2 and 3 | Schedule 1 and the random one for 2 members, and both tests with a hung write |
| 4 | Schedule 3 for 4, 6 and 8 members |
| 5 | Seed 1803 of the random schedule, for 3 members |

With all steps, 20,000 runs of these schedules pass. Of 15,000 seeds of the general simulation, one stalls ([CORE141](CORE141-late-conflict.md)) and none violates another invariant.
Three planners of 38670cd3 were upgraded one at a time, without load, and kept the views that were created between the steps.
`SplitBrainTest.stopsTheOldProcessAfterEveryPeerHasRestarted` uses Ratis, sockets and files.
The latency of a claim's write changes every later random draw, so `SimulationTest` replays the seeds of earlier bugs with and without it. Stored claims still change most of those runs.

## Cost

A node writes one small file when a peer starts, and again when it joins. In schedules 1 and 2, O stops for good, and the cluster waits until S is reachable or the member is started again.
With an even number of voters, a restarted node does not vote while half of them, itself included, are down or recovering. It could not serve then before either,
except after [its own addition](CORE43-addition-beside-a-failed-member.md) or in the middle of a removal.

## Limits

- Of two members, only one stores the other's claim. If it loses its disk while it reaches only O, both are in the state of a run without S, and they would continue from O's log. So a node with an empty disk in a cluster of two waits for `cluster add`, and asks the operator to stop any replaced process first.
  That costs a command after every lost disk there. An old disk stays undetectable. `ReplacementTest.keepsOneLogIfTheOnlyPeerLosesItsDisk` and `MembershipTest.admitsAnEmptyDiskToAClusterOfTwoOnlyByCommand` cover it.
  No rule can spare that command: the node receives the same messages as in a run without S, so it would continue in both or in neither.
  The same holds for an old disk, where a refusal would follow every restart. `ReplacementTest.keepsOneLogIfTheOnlyPeerRestartsFromAnOldDisk` is an expected failure.
- A process that has never joined can take over from an unreachable successor, with the disk that it started on. That counts as an old disk under [the restart rule](../cluster-restart-rule.md#the-rule).
- A planner of 38670cd3 stores no claims (LIM17), and after a restart admits O without asking an upgraded node. `ReplacementTest.keepsOneLogIfThePeersRunAReleaseThatStoresNoClaims` models that, as an expected failure.
