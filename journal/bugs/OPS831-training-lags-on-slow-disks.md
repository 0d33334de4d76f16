# OPS831, COPY932: on slow disks, observations stayed untrained for over 30 s

**Found by.** A rerun of [HIST720](HIST720-no-leader-on-slow-disks.md)'s case after its fix, and independent testing of that fix.

**Symptom.** With 1.5 s or more per sync on all planners, every query was answered, but the oldest untrained observation broke promise 2.

**Cause.** Leaders gave up although no other member could do better, and an election with its first commit takes about ten syncs in sequence.

1. `Trainer` repeated a proposal after 3 s and yielded after 6 s.
2. An empty statement waits for a sync if it shares a round with records, so `SlowNodeDetector` marked one member after another as `SLOW`.
3. Ratis's leader stepped down during its first slow append, and the first elections split their votes, before `ElectionTimeout` had measured either.

**Fix.** The heartbeat carries the duration of `DiskMonitor`'s probe. The sync latency of the fastest majority extends the timeouts of 1 and 3, and from 300 ms it discards the samples of 2.
One slow disk changes nothing, so a leader that is slow alone still yields. Each of the three changes removed the failure of a further phase.

**Measured.** The oldest untrained observation of three planners with delayed syncs, in one phase of 45 to 80 s each, on a shared machine:

| Delay per sync | Before | After |
|---|---|---|
| 1.5 s on all | 67.7 s | 4.6 s |
| 2.5 s on all | 55.2 s | 10.0 s |
| 3.5 s on all | 73.7 s | 14.0 s |
| 3 s on both followers | 36.1 s | 12.0 s |
| 1.5 s on all, leader killed | 24.0 s | 18.0 s |
| 2.5 s on all, leader killed | 40.2 s | 25.1 and 27.5 s |

The rows of 1.5 and 2.5 s without a kill, and that of the followers, predate the last changes of `ElectionTimeout`.

**Cost.** One field in the heartbeat, which counts as 0 from earlier releases. A leader that fails to commit yields eight syncs later. On disks that slow, a member with slow CPUs is not marked `SLOW`.

**Limit.** By that count of syncs, a leader's failure at about 3 s per sync exceeds 30 s.

**Test.** `SlowDiskSimulationTest` covers 1 and 2, and has the limit as an expected failure at 6 s per sync. Its votes need no sync, so training there takes 22 s at 3 s per sync, and 33 s at 5 s.
No test delays Ratis's syncs, so 3 has none.
