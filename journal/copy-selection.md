# Which statements still reach the backends

The figures up to the last section were measured on `37bdf6f0`, which was never released. Its selection was carried over; its digests, waits and summaries were not.

## Problem

With copies of 10% of the data, the backends used 10 ms of CPU per query of the dispatch mix, and a new cluster could stay overloaded for over a minute.

A temporary patch logged every statement with the reason of its miss, and every barrier, load, eviction, refresh and repeat.
Unless stated otherwise: 32 cores, real engines at scale 1, writers, 3 planners, 1,200 queries/s, and a new cluster. Times are in ms.
Each row is one run of 20 s after 55 to 65 s of warm-up. The host withheld 49 to 494 s of CPU, and other changes entered between the rows, so no row isolates a gain.

| Run | State | p50 | p99 | CPU per query | ClickHouse | MongoDB | S3 | Worst p50 of 5 s in the warm-up |
|---|---|---|---|---|---|---|---|---|
| 1 | `fa5ca3f3` | 179 | 3,454 | 21.7 | 5.2 | 5.7 | 0.8 | 4,357 |
| 2 | The knapsack, regions of values, parallel digests | 21.7 | 317 | 17.8 | 3.4 | 3.5 | 1.3 | 2,818 |
| 3 | Sampled sizes, a lane for scans, pieces kept across attempts | 19.7 | 266 | 13.7 | 3.5 | 1.3 | 1.4 | 169 |

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| Free memory went to whatever asked first | At scale 0.3, `shipment_stops` was loaded and evicted three times in 18 s, and `orders` twice | One knapsack over held segments and all candidates, also those that cannot start yet. It replaced two separate tests for eviction |
| Loads timed out after 5 s, on the overloaded backends that needed them | At scale 0.3, three whole tables failed in the same second | A load has a minute. Its bytes bound it |
| MongoDB fetched every document of a time range to test its type or delay | Three such shapes took 9.1 s per second in run 1, and 0.3 in run 3 | Regions of one text or UUID, and of unindexed columns. Three event types take 4.4 MB |
| A region's size was guessed from its column's mean | Run 2 loaded 231,000 rows of one carrier, and scanned tables for `priority` and `stop_number` | Held segments of other columns serve as a sample |
| A merge of a small part failed a whole table's load, which then hashed the large part again | Three failed loads of `shipments` in run 2 | Attempts keep their pieces |
| The first mutation of a part reloaded all of it, and a few ranges paid for hashing 5 million rows | From the code | A part is divided if a twelfth of its rows are held |
| A segment started with the benefit from before its load | At scale 0.3, a load of 43 s was evicted a second later | It also gets the misses during the load, and the benefit of what it replaces |
| Statements that ended after a load counted as demand for the same rows | Repeated loads of `shipments` in run 3 | Such a miss is ignored |
| Each new bucket of an ascending key missed | 5.5 of 12 statements per second for the newest order lines, at 72 each | A range above the highest one is twice as wide, up to 16 buckets |
| After a mutation, queries waited 30 to 50 ms and then sent statements, which slowed the refresh | Run 3: refreshes of about 300, and 18 statements per second at 82 each. p99 was 71 in one window of 5 s, and 152 to 422 in its neighbors | Queries wait up to 350 ms, unless the refresh replaces over 262,144 rows |
| Summaries with nearly a group per row were loaded in full before their rejection | About 20 loads of 1 to 4 s in the warm-up of run 3, probably most of them summaries | The test runs after every 32,768 groups |

The last four changes came after run 3, and were not measured on a quiet machine. At scale 0.3 on an overloaded one, nine refreshes of 100 to 211 ms caused no statement,
and three of 445 to 688 ms caused 32 to 51 each.

## Without feeds, and with 1% of the data

The peak mix in the state of run 3: p50 12.8, p99 148, no wrong answer, and 14 errors (0.06%), all 40001. CPU per query was 16.7: planners 5.2, ClickHouse 4.1, MongoDB 3.0, Neo4j 2.0, S3 1.3 and PostgreSQL 1.0.
The planners sent 1,830 statements and had 713 hits per second, and evicted 9 times per second. Without the plugin, every commit drops Neo4j's copies, so those served 13 fragments per second, and their loads took 0.35 s per second.

## Wrong guesses, and what was not built

- **That a long timeout is free.** At scale 0.3, a load of 31 s held the memory that a better table needed. A running load is now cancelled when the knapsack drops it.
- **That tighter packing would fit more.** `shipments` takes 210 bits per row: 33 for indexes, and about 150 for random values. We estimated 10%.
- **Loading whole tables during the warm-up.** Its look-ups use 50 keys, which ranges soon cover. With real queries, whole tables arrive within about 10 s.
- **Serving narrowed lake barriers from a whole listing of the same round** would save 17% of the time of S3's requests, and delay those queries by 15. They now end early instead.
- **Reading the covered scans of a ClickHouse fragment from copies.** The remaining statement would need the same proof of one instant, which costs more than the scan.
- **Copies as a site of the search.** No large cause in these runs was a plan's shape.

## What remains, in run 3

| Work | Per second | Seconds of requests per second |
|---|---|---|
| Listings of a whole table of 36 directories | 85 | 1.7 |
| ClickHouse's barriers | 185 | 1.7 |
| Look-ups of uniformly random keys in `shipment_charges`, which would take 17 MB. A session that also reads copies sends about six statements | 36 | 1.3 |

Barriers run one at a time, so their cost stops growing with the rate. A hit's value is still not measured again, so one from an overloaded start lasts.

## Changes with the port

These follow from reading the code and from tests. None was measured by itself.

| Problem | Change |
|---|---|
| At 128 million rows, MongoDB's 16 million documents were never held whole, although memory was free. No load was started whose estimate exceeded 30 s, and a load had to repay itself within about six minutes of the misses that ranges left | A whole table that follows its changes has no limit on its estimate. If it takes under half of the free budget and misses steadily, its load may cost 64 times the recent misses instead of 4, and includes every column that was read |
| A load was cancelled at five times its estimate while it received rows (COPY1230) | A load fails after a minute without a batch, or after ten times its estimate and at least ten minutes |
| A load evicted its victims before it had a slot, and then timed out (LIM23) | Victims stay until the first batch arrives |
| A segment that saved nothing for half an hour was evicted, so a quiet night would cost all loads | A segment on disk stays for 12 hours, unless its upkeep outweighs a new load |

[Ranged loads](ranged-loads.md) and [copy files](copy-files.md) have their own entries.

## At full size

At 128 million rows and 1,200 queries/s, a new cluster collapsed, and MongoDB's and Neo4j's large tables were not held after 130 s. The evidence is from separate machines.

| Cause | Evidence | Change |
|---|---|---|
| A scan was priced at the table's *shortest* miss without an access path | One hub's 5,017 documents took 21 s, 14 times. 71 minutes of stops took 27 to 36 s, again for each new hour | A mean per column, corrected by that column's loads. A table that fits is never scanned for a range. Otherwise such a range grows until its rows cost as much as the scan, up to 1/32 of the budget |
| A miss was reported when its statement completed | On 12 planners, each of Neo4j's scans timed out after 60 s, and its publisher logged no load | It is reported before the statement queues, with the model's estimate if none has completed |
| The table's size came from probes, which a full queue refuses | Twice a second on each planner, in the same run | The publisher reads it as upkeep |
| A lost copy paused its table for ten times its load | One bulk delete: no load for over 6 minutes, and the next run collapsed | The pause ends when the misses have cost the load, and twice that after each further loss |
| Two loads read the same region at once | At scale 1, one carrier's documents took 11 s and 38 s side by side | Excluded |

With these changes, one planner and five engines on four contended cores got 400 queries/s from a cold start at scale 1, twice. One run held all tables and had no backlog after 50 s, but its warm-up had started three large loads.
The other, on a busier host, had not recovered after 60 s: each range of MongoDB took 45 s beside the queries' statements. The queue did not yet limit long statements. Neither run has a counterpart on the older code.

## Copies of 2%

The collapse at scale 1 could not be reproduced at its rate on four cores. Runs at 50 and 100 queries/s showed the scans above, and two more causes.

| Cause | Evidence | Change |
|---|---|---|
| A hit of a local plan was credited with the table's shortest statement | From the code. A range that prevents scans of seconds then decays and is evicted, and all its queries scan at once. In two runs, the whole `shipment_stops` was evicted within a minute of its load | Replicas count hits. The publisher credits each with at least the mean of the misses on the segment's column |
| A new budget is empty, so the first large table fitted easily | At 128 million rows, one lake table took 87 of 140 MB | Claims carry the size of all tables in demand. If those do not fit, a table of over an eighth of the budget gets its ranges first, and then only its latest misses count |
| The warm-up loaded such a table before any client had a query | Three planners at scale 0.3 with copies of 3%: `shipment_stops` took 37% of the budget throughout | It waits for 10 s of clients' queries |

Not built:

- **Shrinking a whole table to its ranges.** Hits would have to report their keys, which costs every query. So a table that has once won the knapsack keeps the credit for all its hits.
- **Reading ahead on a scanned column.** A moving window misses for the duration of one scan whenever it enters a new range.
- **A price per backend.** A second of a saturated backend counts as much as one of an idle backend.
