# Simulating the cluster

## Problem

The races that matter need a crash, a delayed message and a restart within milliseconds of each other. Real processes reach a few such
interleavings per minute.

## The first design

Superseded by [the second design](#the-second-design).

`Replica` and everything under it see only an `Environment`: a clock, a lossy network, a batch log and a Raft log. `Simulation` runs 3 to 7 of
them for 30 simulated seconds under crashes, pauses, one-way and two-way partitions, message loss, duplication and reordering, clock rates
within ±2%, lost unsynced writes, old and empty disks, stalled Raft followers and membership changes. It then repairs everything, and requires
recovery within 30 s. A seed takes about 20 ms.

Ratis has its own threads and timers, so it cannot run inside. `SimulatedRaft` provides what Raft guarantees and no more: late application,
skipped entries, deposed leaders that do not know it, and no progress without a majority.

Durability is checked on the simulated disks, at every commit and every 50 ms, and not only by looking for lost records at the end: a real loss
needs the right disks to fail within the half second before training.

## Do the checkers see anything?

The simulation found no bug in the protocol, which made that question urgent. Four bugs are planted in the simulated disk and network, so that
the production code has no switches for them, and they run with the tests. Nine more were one-line changes to the source, run once.

| Bug | Seeds that fail, of 1,000 | Checker |
|---|---|---|
| Planted: acknowledge before fsync | 1,000 | Durability |
| Planted: quorum one too small | 938 | Durability, versions |
| Planted: no version write-back | 647 | Versions |
| Planted: no recovery barrier | 82 | Durability |
| Majority - 1 | 944 | Durability, versions |
| Higher versions in acknowledgements ignored | 476 | Versions |
| A delta applies to any base version | 14 | Exactly once |
| The leader collects no missed batches | 456 | Liveness |
| A new leader keeps full buckets | 708 | Budget |
| Permits ignore reservations | 674 | Budget |
| Acknowledgements survive a change of epoch | 0, then 3 of 3,000 | Durability |
| A recovering node acknowledges | 0, then 4 of 3,000 | Versions |
| A new view does not raise the version floor | 0, then 0 of 3,000 | |

The last three survived independent random faults. Two compound faults were added for them: an origin whose only acknowledger loses its disk, and a
restart while another member receives no Raft entries. The figures after "then" are with those. So the 300 seeds of a normal test run would miss
these three, and the last rule rests on reasoning alone.

## 100,000 seeds

The first long run failed once, at seed 73,401: a batch on 2 of 5 disks. Two of its three holders had lost their disks while the third was down, which is
a failed majority. The first of them had resumed by the fallback for that case, and then counted as a witness in the second one's quick recovery. The
checker took every quick recovery as complete. The batch was still on the third holder, from which the leader collects it, as documented. The checker now
takes a quick recovery as complete only if no witness lacks batches itself; the protocol did not change.

The second run passed all 100,000 seeds: 1.66 billion events, 38 million committed records and 1.3 million experiments, in 7 minutes on 4 threads.

## What it missed

Real machines then [lost 50,036 observations](cluster-restart-rule.md) to a schedule that 100,000 seeds had not found. No number of seeds would have:

| Gap | Why it hid the fault |
|---|---|
| The model of Raft had one global log | It assumed the property that the recovery rule broke: no committed entry could be lost |
| Its one term was above every clock's | The jumps of terms were never exercised |
| Any repair healed every link | Partitions hardly overlapped, and no node changed sides |
| A restart always listed the current members | No node came back with a stale configuration |
| The checker excused a node that had used the fallback | The one failure, at seed 73,401 above, was the fallback's unsafety, and the checker was changed instead of the protocol |
| Every fault was repaired before liveness was checked | A leader that hangs for good could not fail a run |

## The second design

Each node now runs a small Raft with Ratis's rules, on its own disk and over the simulated network: pre-votes, joint consensus, and match indexes that never fall. It
trusts its disk, so only the product's admission keeps it safe. `ConsensusChecker` requires one leader per term and one committed log. It also fails when a quorum counts a
vote or an acknowledgement that no longer binds its giver, which is several faults before a fork would show.

New faults: partitions that heal separately, held-back links, backups of any age, a disk lost right after a vote or an acknowledgement, members moved to a stale side,
stale configurations, removed members that return, crashes during the founding, hung disks and trainers, wiped majorities, and forced recoveries beside live members.
Each run draws a few kinds only, and ends with a minority that fails for good. Wall clocks are not simulated, because the protocol can no longer read one.

The classes of release 0.1.0, adapted to this harness and run without forced recoveries, failed 729 of 1,000 seeds:

| Violation | Seeds |
|---|---|
| Two leaders in a term, or two committed logs | 18 |
| A forgotten vote was counted | 20 |
| Too few copies of a batch | 5 |
| No training within 30 s of the lasting failure | 686 |

Two more bugs are planted. Trusting a restarted witness forks the log in 7 of 300 seeds. Ignoring the election token showed in 0 to 2 of 1,000, and in 4 of 300 when
only that fault is drawn, as the test now does.

The first 100,000 seeds of the new rule failed five times; three were examined. In two, only a newly added node had the latest log, and the voters did not know it. The nodes now report that,
and the simulated operator forces a recovery. In the third, the operator had forced one on a node that the cluster had already removed, so nobody had kept batches for
it. That cannot be fixed with finite disks, and in this one case the checker expects only the records of which a copy is left.

The next run passed all 100,000: 2.0 billion events and 35 million committed records. `RandomScheduleTest` passed 100 of 100 seeds on real Ratis.

That run still missed a fork, since no cluster began with fewer than three members. With clusters that grow from one or two, further runs found it, and
[two more faults](cluster-restart-rule.md#attempts-to-break-it). The last failure, at 1 of 100,000 seeds, was a node that had stepped aside while it had the only log that could win; it now
campaigns again after 8 s without a leader. All 100,000 seeds then passed, with 36 million committed records.

## Running more seeds

`SimulationTest` runs the replication, recovery, membership and permit code on a simulated clock, network and disk, with a
small Raft in place of Ratis. `RandomScheduleTest` injects seeded faults into real Ratis servers, sockets and files.

    ./mvnw -pl cluster test -Dtest=SimulationTest -Dsimulation.seedCount=100000
    ./mvnw -pl cluster test -Dtest=RandomScheduleTest -Dschedule.seedCount=100
