# The CPU cost of a commit

Superseded by [cluster-bare-majority](cluster-bare-majority.md) as to the recipients of a round and the spacing by latency.

## Problem

The target was 0.1 ms of CPU per query, summed over 3 nodes, at 5,000 queries/s, and at most 2 ms of added median latency at 1,200. The
first leaderless version used 0.43 ms.

## Roofline

A C program on the development machine, a 32-core VM under other load, in CPU time of the calling threads:

| Operation | CPU | Elapsed |
|---|---|---|
| `pwrite` + `fdatasync` on a preallocated file | 75-86 µs | 180-220 µs |
| The same with `O_DSYNC` | 79-91 µs | 180-245 µs |
| The same with `O_DIRECT` | 58-63 µs | 160-200 µs |
| One TCP round trip on loopback between sleeping threads | 147-196 µs | |

A round of three nodes is three syncs and two round trips: about 0.55 ms before any Java runs. `perf` agreed: a third of all samples were
in the scheduler. So the cost is per round, it is mostly wake-ups, and only larger batches reduce it much. The two targets pull against each
other: 0.1 ms per query needs at least 5 queries per round, which is 3 ms of arrivals at one node.

## Measurements

The `cluster` module alone: three JVMs on that machine (load average 5 to 11), mutual TLS, 400-byte records, Poisson arrivals, a 50 KB delta twice a second. One
run of 4 to 8 s each after 10 to 12 s of warm-up, so differences under 15% mean little. CPU is the sum over all nodes, without JIT compilation.

| Variant | 1,200/s: median, CPU per query | 5,000/s: median, CPU per query |
|---|---|---|
| Through the Raft log | 3.9 ms, 1.95 ms | 4.7 ms, 0.47 ms |
| Streams, next round as soon as the last ends | 1.5 ms, 1.25 ms | 2.0 ms, 0.43 ms |
| Rounds at least 2 ms apart | 2.1 ms, 1.22 ms | 3.0 ms, 0.34 ms |
| Rounds at least 4 ms apart | 2.9 ms, 0.91 ms | 4.0 ms, 0.24 ms |
| No spacing, fsync on the network thread | 1.6 ms, 1.00 ms | 1.9 ms, 0.31 ms |
| 2 ms apart, fsync on the network thread | 1.8 ms, 0.96 ms | 3.0 ms, 0.29 ms |

## Decisions

- **Spacing follows the load** (`RoundPacer`): none up to 1,500 statements/s in the cluster, rising to 4 ms + 0.2 ms per member at 5,000. A fixed
  interval missed the latency target at 1,200/s and saved almost nothing there. A client that sends one query at a time is never spaced. The
  cost: a closed loop of few connections loses throughput, since each waits up to 4.6 ms. On three separate VMs this gave 3.1 ms and 0.61 ms at
  1,200/s, and 5.3 ms and 0.13 ms at 5,000/s, not counting the VMs' network tunnel. **The CPU target is missed**; above 5,000/s the total stays
  constant, so it would be met near 7,000/s there.
- **Spacing also follows the latency.** A small machine saturates below 1,500 statements/s, and paid for a round per two queries there. Rounds
  are now also a quarter of the typical execution time apart, 15 ms at most, so the cost is bounded relative to the query. Spacing by the round's own
  delay was rejected on paper: a disk with uneven syncs would add waiting on an idle machine. Switching it off and on in alternating slices, planner CPU
  per look-up on 8 saturated cores was 1.52, 1.24, 1.29 and 1.32 ms against 1.52, 0.99, 1.28 and 1.26, with equal median latency. On 32 cores, where the rate
  already spaces the rounds, it was 1.95 and 1.97 against 1.92 and 1.94 per query of the mix. It was never worse, but the gain is within the noise.
- **The disk keeps its own thread.** Syncing on the network thread saves 15 to 28%, but one slow disk would then stall that node's own
  statements and its Raft heartbeats, which a majority is meant to prevent.
- **No `O_DIRECT`:** 20 µs per sync, for block-aligned rewrites of the tail.
- **Every round goes to every member.** Sending to a bare majority would save a third at 3 nodes and 40% at 48, but each failure or GC pause
  among the chosen would then cost a timeout. Not built.

## A periodic stall that was not reproduced

A benchmark of the whole product saw all queries stall for about 200 ms every 30 s at 1,200 queries/s. The suspect was the zero fill of the next 8 MB
segment, which all nodes start at the same moment, and it now goes out in spaced writes of 128 KB. Two checks on otherwise idle 8-core VMs did not confirm that:

- The `cluster` module alone, 3 nodes on one disk, 1,200 records/s and 150 KB deltas for 150 s. That covers nine segments, their deletion, and several Raft
  segments and snapshots, though of a tiny model. The slowest commit on the first node took 29 and 44 ms with the fill in one write, and 23 and 42 ms with spaced writes, on two VMs.
- The product before the change, with 3 planners and PostgreSQL backends on one VM, for 110 s: no period. One planner's commits reached about 100 ms twice, once in the
  same second as a 53 ms G1 remark pause.

The spaced fill stays, since it is harmless and should matter on a slower disk. The stall's cause is unknown.

The original setting, stand-ins on an idle 32-core machine at 1,200 queries/s, no longer shows it (commit 0c5a141): over 75 s, the p99 of every 5 s window was 43 to
60 ms, and the slowest query took 158 ms. The longest pauses were the load driver's own, 20 to 37 ms every 7 s and up to 106 ms at the highest rate. They counted as
latency of whichever system was measured, so `bin/shunter bench` now sets a pause goal of 10 ms.
