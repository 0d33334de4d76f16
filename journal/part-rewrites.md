# Following ClickHouse's mutations without digests

## Problem

A mutation gives every part a new name. To avoid a reload, each planner had ClickHouse hash the changed part in pieces of 32,768 rows, and loaded the pieces that differed.
That read the whole part: the table stalled for about 200 ms at 1.5 million rows, and a much larger part was reloaded. So was the result of every merge.

## Options

| Option | Verdict |
|---|---|
| Times or hashes of single columns | ClickHouse lists no hash per column, and two updates within a second have equal times and sizes |
| `_block_number` and `_block_offset` as a row's key | Need table settings, and `ATTACH PARTITION FROM` repeats them |
| Keep pieces, and ask ClickHouse which offsets match the predicate | Scans a column of the part, reloads 32,768 rows for one, and fails after `ALTER ... DELETE` or a merge |
| Reload all rows with the sort keys of the matching rows | Needs the whole sort key in each segment, and misses rows that enter a range |
| **Replace the rows in the predicate's ranges** | Chosen. The copy deletes them and loads them again, by one condition on a column that no mutation assigns |

A whole table also finds the parts and the sort keys of those rows, so ClickHouse reads a few granules. Chunks keep the label of their first part, so replicas receive a deletion bitmap and one small chunk.
Segments that are loaded later include the predicate's column. One that lacks it costs a reload once, and is dropped the second time.

## The proof

`system.mutations` alone proves nothing: it omits a killed mutation that has changed some parts. One statement therefore also lists the replaced parts, and `PartHistory` requires:

1. **Each held part is still listed**, with its hash. Names recur after `TRUNCATE`, `DETACH` and `ATTACH`.
2. **Each number since the held version is explained**: by a listed mutation, or by the first or last block of a part that is listed or was held. The last case covers inserts whose parts ClickHouse has removed after eight minutes.
3. **A merge has only held inputs, and their row count.** That excludes `DEDUPLICATE` and applied lightweight deletes.

Anything else is reloaded. That includes replicated tables, which number each partition separately and which no test can run here, and tables with a `TTL`.

`ClickHouseRandomRewriteTest` runs inserts, merges, deletions, and concurrent and killed mutations. Without the second check, all four of its variants found wrong rows.

## Cost

One part of 12 columns, an `UPDATE` of one random id, and the time from the barrier to the new version. ClickHouse 26.7 and the planner shared four cores, at a load average of 100.

| Rows | Mutations | Fastest, median (ms) | Load of the part (ms) |
|---|---|---|---|
| 1.5 million | 60 | 28, 39 | 931 |
| 20 million | 25 | 30, 41 | 5,837 |

A second run had medians of 67 and 54 ms. Its fastest statements took 4.6 ms for the history, 18.6 for the load, and 2.9 for the check of row policies.
The load has three scalar subqueries that verify its parts. Moving them into the later check may save some of that; it was not tried. Listing 3,000 replaced parts adds about 6 ms.

## Reloads at full size

At scale 8, a part of 40 million rows was reloaded about once a minute, which took 6 s. At 5 million rows, 21 mutations caused none.
A mutation renames the small parts long before a large one, after which their names no longer explain the numbers between their blocks. The replaced parts would, but `clickhouse-local` has `old_parts_lifetime = 0`.
`InsertNumbers` now keeps what earlier listings proved, for as long as successive listings have a part in common.
A fault test then found a wrong sum: after its newest partition was dropped and the table attached again, a killed mutation got the number of a part that the copy still held.
Remembered numbers therefore count only up to the last number of a held part that `system.parts` still lists with its name and hash.

With 25 million rows, an insert a second, a mutation every 3 s and ClickHouse's cleanup every 3 s, 100 s had 10 reloads before and none after; one run each.

## A merge can cross a pending mutation

The proof first assumed that a part lacks no mutation below its last block. Beside busy loops, `ClickHouseRandomRewriteTest` then found 93,138 rows in a copy of 93,133.
The server's directory had the part `0_1_50_2_47`: block 50 was merged before mutation 49 was registered, and ClickHouse applied 49 afterwards. That mutation deleted five rows of the part's partition, and the copy had skipped it.

The held version is now ClickHouse's data version: the part's last mutation, or else its first block. A merged part explains only its first and last block, since a number between them may be such a mutation that was killed later.
So a mutation reloads a part once if inserts since the part's version were merged and removed before any copy held them. The reloads above were counted before this change.

## Shorter waits

Medians in ms over 100 to 200 statements on loopback, at a load average of 35 to 40. Each also costs a round trip.

| Statement | ms |
|---|---|
| `SELECT 1`; the definitions; the parts; the counters; grants and policies | 1.3; 2.8; 2.4; 4.5; 5.0 |
| Definitions and parts, ordered by a scalar subquery | 6.1 |
| Those and the counters | 11.8 |
| A load of a small part: alone; with its three checks | 2.5; 15.3 |

So one ordered statement saves only round trips, and delays single tables until the counters are read. Six settings and a single subquery for the three checks gained nothing.
Reading the definitions beside the parts would miss an `ALTER` that ends between them. Three changes remain; none was timed alone:

- The next barrier starts when the parts are listed, while the counters prove the cut.
- A load that returns all rows of its parts omits the final check of row policies.
- Once a mutation's ranges are proven, only they are pending. A look-up of another key waits at most the 25 ms before a table is reported as pending.
