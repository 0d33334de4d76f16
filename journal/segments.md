# One store of segments

[Table versions](table-versions.md) have replaced the validation of reads and the late copies that this file describes.

## Problem

A query cost 14 to 23 ms of CPU, and one ClickHouse look-up costs more than a whole query may. There were three kinds
of copies with separate budgets: [small tables](table-copies.md), [chunks of ClickHouse parts](clickhouse-copies.md) and bytes of lake files.
A write dropped a small table's copy, and a query could not mix copies and statements in one backend.

## Decisions

None of these alternatives was built and measured. The reasons are arithmetic, or follow from the benchmark's writers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| After a write | Apply the changed rows | Dropping the segment: the newest orders change 200 times a second, and every live tile reads them |
| Consistency | Read at once, and validate each read against one state by the search keys of the changed rows | One immutable version of the whole store per barrier: each commit would copy the list of segments |
| Waiting for the barrier | Only for a fragment that had a conflict, for its next 32 executions | Always: a query's barriers would then be serial |
| Rows | Bit-packed columns in chunks of up to 32,768 rows, with indexes built on first use | Vectors: `shipments` would take 162 MB at scale 1, against 42 MB with its indexes |
| Regions | Ranges of any searched column, or the whole table | Only the sort key: look-ups by customer, lane and order would need the whole table |
| Joins in a fragment | The smallest covered scan first, whose keys restrict the others | Requiring a filter on each scan: no join through a foreign key would hit |

At scale 1, a whole table took 16 MB for a million orders, 12 MB for a million invoices, and 6.5 MB for half a million stops.

## Wrong guesses

The first version, on 32 cores at scale 1 with 1,200 queries/s of the portal mix, collapsed: p50 2.4 s, p99 13.8 s, 15 errors in 24,031 queries and
33 ms of CPU per query. None of 76,764 checked answers was wrong. After 80 s the store held nothing useful of MongoDB. Loads that seemed
harmless on an idle machine failed on a busy one, exactly when they were needed. These causes were found in the code and in
the load logs of runs at scale 0.1, and were changed together:

- **Loads queued by their size**, behind the statements that they would replace, and timed out. They now start at once.
- **A failed load paused its column for ten times its duration.** The pause now starts at its duration.
- **Refreshes of parts shared the barriers' flow in the queue**, so one long refresh made the next barrier a long statement.
- **Loads were ordered by saved time per byte.** While the loader is the bottleneck, a stream of tiny ranges starves a whole table.
  They are now ordered by saved time per load time; bytes decide only admission.
- **A whole MongoDB collection blocked the ranges of its backend** for 14 s. Whole tables and ranges now load independently.
- **No small range ever outweighed a whole table**, so a table that was loaded into free memory stayed. Ranges now count together.
- **The first ranges had 64 keys**, which is a sixth of a table for a carrier. They now start with one key, and widen.
- **The warm-up's generated queries filled the store.** Their demand is discounted at the first query of a client.
- **A refresh that timed out dropped the table's copy.** It is now retried.
- **A mutation replaced ClickHouse's one large part every 5 s**, which was read again whole. Parts are now divided into pieces.

A second run with these changes, on a host that withheld 746 s of CPU, had p50 49 ms, p99 913 ms, no error in the measured 23,883 queries and 20.7 ms of CPU
per query. None of 68,664 checked answers was wrong. But its warm-up had a p50 of up to 15 s: one planner completed only 6 barriers in MongoDB
and held almost nothing of it after a minute. A load needs two barriers, whose timeout of 2 s was the probable cause. They now have 30 s, and a load may run for
as long as its misses took. That change was not measured.

## Open

- The search prices every fragment as a statement. Copies influence the choice only through the measured times of plans.
- A query awaits its barriers before its observation is committed, not beside it. That keeps the wait in the plan's measured time, which the 3x bound compares with.
- The value of a hit is not measured again while a fragment always hits, so an estimate from a cold start favors what was loaded first.
