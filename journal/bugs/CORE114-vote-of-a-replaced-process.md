# CORE114: a replaced process votes after every peer has restarted

**Found by** simulation seed 119252. **Open. The log can fork, and lose committed entries.** The checker is right.

A member's successor takes part in Raft, but is cut off before it has joined. Both peers restart, and so forget its claim. The old process still counts as joined, and its vote elects a leader in term 9,
while the successor can campaign from term 7. The checker reports `NO_FORGOTTEN_VOTE`, and without that check `NO_FORGOTTEN_ENTRY`. Without both, this seed passes: a fork needs one more partition.

**Cause.** [CORE9](CORE9-unfenced-process.md) argues that every majority includes a witness for which the old process has ended. That is a promise of the witness, like a vote, but it is kept only in memory.
A witness that restarts has forgotten it, and still counts as intact. Two processes then vote under one name, and two majorities need no common process.

**Workaround.** Stop the old process before its member starts elsewhere. Every schedule below needs both to run, and the old one never to hear of the new claim.

## Schedules that fork

O is the old process, S its successor, and A (the leader), B and C the other members. O is cut off before S starts. Each schedule was scripted on the simulation and run once; the scripts are not in the repository, and no real process was run.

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

## Design of a fix

1. Each node stores the highest claim per name, with its cluster id, in a new file of the data directory. `ProcessRegistry` loads it before the first heartbeat, and `assignCluster` discards it.
   A missing file means no claims, so released directories open unchanged.
2. A node fences a lower claim at once, as today. It echoes a peer's token only after that peer's claim is on its disk, so every witness has stored the claim that it answers.
   The write runs outside the protocol's thread, since a disk can hang.
3. A recovering node stores the claims of its witnesses before it leaves `CLOSED`. An old or empty disk thus regains them, as it regains the term.
4. With an even number of voters, two sufficient sets of witnesses can share only the replaced name and the lost disk, as in schedule 3. A starting process must have its claim stored by f + 2 other members, or by all.
   Its barrier already waits for as many, except after [an addition](CORE43-addition-beside-a-failed-member.md). This step is reasoned, and not run.

Every sufficient set of witnesses then has an intact one, under another name, that knows the claim.

**Expected cost.** One fsync per peer and new claim. In schedules 1 and 2, O stops for good, and the cluster waits until S is reachable or the member is started again.

**Test.** `SimulationTest.countsNoVoteOfAReplacedProcessAfterEveryPeerHasRestarted` is expected to fail. A fix changes the random draws of that seed, so it needs the three schedules as tests.
