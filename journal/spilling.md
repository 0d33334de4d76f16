# Spilling and memory accounting

Superseded by [isolation.md](isolation.md) as to guaranteed memory and spill files.

## Problem

A 100-million-row join must finish in a 2 GiB heap while look-ups keep their p99 within 2x. The
server exits on `OutOfMemoryError`, so an underestimate takes down every query of the node.

All timings are from a 32-core machine under unrelated load (load average in brackets), three runs.

## Design

Each structure reserves its memory and spills by itself when a reservation fails; nothing revokes
memory from another thread. Every reservation gets 1 MiB unconditionally, so a look-up never spills
because of a report. Join inputs are partitioned at the moment that they overflow, which saves the
pass that spooling first would cost. A partition that hashing cannot split is joined in blocks.
Longs are written as distances from their minimum: the two 1.6 GB inputs below take 964 MiB on disk.

## Partition count

Join of 100 million by 100 million rows of two bigints:

| Partitions | Seconds | Note |
|---|---|---|
| 64 (50) | 12.2-13.0 | A partition needs 130 MB, so two are joined at a time |
| 256 (24) | 3.5-4.3 | 35 MB each, eleven at a time |
| 256 (40-60) | 7.0-8.7 | The same code later; ten million rows took 0.9-2.0 s |

The gain comes from concurrency, and the load differed between the runs, so 3x is an upper bound. The
price is 512 open files per spilled join.

## Look-ups beside the join: missed

The guess was that CPU would be the conflict, and that platform threads, which the kernel preempts,
would protect the virtual threads. The median does hold. The p99 is set by the collector instead:
the join allocates some 40 GB, much of it in arrays that are humongous for a 2 GiB heap.

| Collector, partitions (load) | Idle p99, ms | p99 during the join, ms |
|---|---|---|
| G1, 64 (50) | 0.5 | 6.4-9.3 |
| ZGC, 64 (25-50) | 1.3 | 1.6-3.1 |
| G1, 256 (24) | 0.5 | 8.6-77 |
| G1, 256 (80) | 4.4 | 47-135 |
| G1 with 16 MiB regions, 256 (75) | 2.2 | 35-92 |
| ZGC, 256 (80) | 3.8 | 9.3-17 |

With 64 partitions, G1 paused about 170 times in three joins, for 6 ms each. A faster join packs its
pauses into less time, so the 256 partitions made the p99 worse. Larger regions removed most
humongous pauses and added mixed ones. These look-ups have no backend time, so the ratio is harsher
than a client's. ZGC comes close to the target at the same join speed; on the peak workload it cost
3-24% more CPU per query and four times the resident memory, so the launcher uses G1. Reusing the partition tables'
arrays is the next thing to try.

## What the accounting missed

Eight concurrent joins, sorts and aggregates over text in a 1 GiB heap:

| State | Result |
|---|---|
| First version, 3 million short rows each | Finished, after 23 full collections |
| Queued batches and partition chunks reserved too | 11 full collections |
| 100,000 rows of 3,000 ASCII characters | Finished, 3 full collections |
| The same in non-Latin characters | `OutOfMemoryError`: the estimate took one byte per character, and such strings take two |
| Two bytes per character above 64 characters | Finished, 9 full collections |

Batches are bounded in rows, not bytes, so wide rows needed three more rules: buffers split a batch
above 2 MiB, the sort's merge emits short batches when it reads short pages, and a projection
reserves each computed column before it computes the next.
