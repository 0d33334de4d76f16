# Where MongoDB's CPU goes

## Problem

With writers, MongoDB took 2.8 of the peak mix's 10.6 ms of CPU per query. The aim was 1 ms. It was not reached.

## Attribution

Single runs at scale 1 on an 8-core virtual machine. At 350 queries/s, MongoDB's profiler gave about 23 of
31 s of CPU to one report, which is 0.25% of the queries. It reads a month of 170,000 events through the
index on the time and keeps 11% of them. The writer took 1.4 s, tiles 4.3 s, look-ups by shipment 0.4 s, and the checks of
indexes 0.7 s. The first guess, that sessions and checks mattered, was wrong.

| Command, on an idle server | CPU ms |
|---|---|
| `ping`, for the snapshot time | 0.08 |
| `listIndexes` | 0.09 |
| A look-up without a match; with `$or` for other types | 0.19; 0.29 |
| The search of an index for other types | 0.21 |
| The month's index entries, counted | 60 |
| The month as the connector's `find`; without its type checks | 780; 670 |
| The month grouped by a hand-written pipeline | 717 |
| The same by a scan of all 2 million documents | 1,530 |

A fetch thus costs 3.7 µs, and 8.5 µs on a busy machine, so the report alone needs at least 1.8 ms per query.
Over a quarter of a fetch is `sched_yield`, called from WiredTiger's `__wt_row_search`. The conda-forge builds 8.3.7 and
8.0.23 say that they were compiled with `HAVE_DIAGNOSTIC=1`. We had no other build to compare.

## Options

| Option | Verdict |
|---|---|
| Find the range's record ids in the index (243 to 280 ms), then scan those records with `$_resumeAfter` | 410 ms in all as a `find`, which has no upper bound, and 630 ms as a pipeline with `$limit`. Not built: the option is undocumented, and much of the gain comes from this build's slow fetch |
| Simpler type checks | At most 14% of the report |
| Check a unique index only if the key is read | Unsound: `count(*)` over `SELECT DISTINCT key` reads no column |
| Let the server choose the snapshot, and repeat if `$clusterTime` is later | Saves a `ping`, but repeats a command whenever a write is in flight. Not built |
| Run the checks beside the command | Built. A look-up has two sequential round trips instead of up to four. Its gain was not measured alone |
| Share one report between the queries that wait for it | The only large gain. The executor does that for all backends |

## Look-ups behind the report

Every MongoDB look-up had a p99 of about 70 ms. `serverStatus` showed 13 read tickets, and 24,648 waits for one, of 27 ms on
average, in 183,000 admissions. The report's parallel ranges each take a ticket. The connector now limits them once they overlap other queries.

These runs alternated at 230 queries/s on one machine with all engines. The planner had restarted 30 s earlier, and its compiler made them noisy.

| Ranges | p99 of a look-up, ms | Mean of the report, ms | MongoDB's CPU ms per query |
|---|---|---|---|
| Unlimited | 450, 282, 448 | 384, 812, 539 | 2.6, 3.2, 3.1 |
| **Two** | 33, 229, 322 | 454, 668, 419 | 2.6, 3.1, 2.5 |
| One | 543, 541 | 1,137, 906 | 2.9, 3.1 |

One pair on a second machine gave 198 ms unlimited and 233 with two. Two ranges cost the report nothing here, but the gain for
look-ups is within the noise, and it was not measured on a larger machine.
