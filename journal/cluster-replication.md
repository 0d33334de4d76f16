# Observations: through the Raft log, or in leaderless streams

Superseded by [cluster-bare-majority](cluster-bare-majority.md) as to the recipients of a batch, and by [cluster-restart-rule](cluster-restart-rule.md) as to resuming from a bare majority.

## Problem

Every result waits until its observation is fsynced on a majority of all planners, and its model version may be no lower than any that an earlier
result reported. The baseline put batches of observations into the Ratis log. A log position orders versions for free, but every query crosses the leader,
and an election stops them all for the 2 to 5 s that an overloaded machine needs as its timeout.

## The two designs

- **Raft log** (commit `c6aa9c2` is the last with it). One batch per planner in flight, forwarded to the leader, one entry each. The leader did not merge
  batches, and Ratis's commit-index entries were on; a tuned version would be faster than the figures below.
- **Streams** (from `cba0029`). The origin sends its batch to every member and counts acknowledgements. Raft keeps membership and model deltas.

Both ran in the same build of the product, with only the `cluster` jar exchanged, at 1,200 queries/s on the machines that [cluster-scaling](cluster-scaling.md) describes. A round trip
and an fsync there take 3.0 ms together. The runs were not alternated three times: each figure is one run of 20 s after about a minute of warm-up, unless it is a range.

| Planners | Raft log: wait p50 / p99, ms | Streams: wait p50 / p99, ms | Raft log: query p99, ms | Streams: query p99, ms |
|---|---|---|---|---|
| 3 | 17 / 51 | 4.5 / 13 | 70 | 39 |
| 9 | 17 / 52 | 4.7 / 16 | 73 | 43 |
| 25 | 101-138 / 213-288 | 5.6 / 17 | 227-303 | 40 |
| 48 | 302 / 917 | 5.0-5.6 / 15-24 | 1,473 | 45-278 |

Streams won at every size, and the Raft variant was deleted. They cost more CPU in a large cluster: at 25 planners the median machine used 1.8 cores against 0.8,
because the slow leader made the Raft batches large. The targets of 2 ms with 3 planners and 5 ms with 48 are missed on these machines, the first by less than the network's
own 3.0 ms. On one machine, the module alone commits in 1.1 to 1.4 ms.

## Versions without a second round trip

| Option | Verdict |
|---|---|
| A quorum read at the start of each statement | Doubles the messages |
| Leases on every node | A dead node delays each activation by a lease, and safety depends on clocks |
| Versions on the append and its acknowledgement | Chosen: a second round only for statements that overlap a change of version |

One more step was needed. A node that learns of a higher version must *have* that model, to check its plan. If versions were used as soon as Raft applied them, a leader
that dies between two followers would stall the second until the election ends. So a version is staged first, and activated when all reachable members have it.

## Losing 23 of 48

Safety held in all four runs. The p99 stayed within 1.5x only in two where the p99 before was unusually high.

- The first power loss took the p50 from 18 to 76 ms, and the p99 from 132 to 239 ms. One survivor's VM had 60% steal time and an fsync p99 of 53 ms, and with
  exactly 25 left every round waits for it. A statement also waited for the round before its own.
- Rounds may now overlap below 1,500 statements/s, and dead members are dialed once a second instead of five times. That VM was replaced at the same time, so the gain of each
  is unknown. Together: p50 from 18 to 31-34 ms in the three later runs.
- The "before" of both power losses includes the first seconds of the checker's own statements, which flatters the ratio. Against the 45 ms of the preceding 30 s, the second one's
  210 ms is 4.7x. The benchmark now leaves out the first third, and then measured 1.7x for the partition and 0.9x for the pause.

The rest is inherent in a majority of all: the wait moves from the median member to the slowest one.

After a power loss of all 48 under load, 25 restarted and answered about 21 s later. Once the others followed, all 5,936 observations that clients had been told of were in the model, the
version had jumped from 792 to about 7,000, and all 48 checksums were equal. A cut-off planner refused connections and reported 503 when asked 10 s into the partition.

## Benchmark runs that failed

- Planners with 2 cores were saturated at 1,200 queries/s by the tunnel and the JIT compiler.
- The stand-ins took about 10 ms of CPU per query and saturated two 8-core machines near 1,050 queries/s, so the backends became PostgreSQL.
- Two attempts at 12,000 queries/s failed. In the first, one backend VM ran at 90% CPU while the others ran at 40%, and errors began at 6,000. In the second, the single driver
  stopped at about 5,000 while planners and backends had headroom. The third used four drivers, whose 15 s steps overlapped for about 11 s. During its warm-up one backend timed out, and some
  hundreds of queries got HV00N; the measured steps had no error.
