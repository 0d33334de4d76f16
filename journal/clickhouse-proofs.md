# ClickHouse: serve only what is proved

## Problem

Seven wrong answers had expected-failure tests, and two causes. A list of parts recurs once an insert is dropped or an `EXCHANGE` is repeated (KA1, KA2, KA3).
And relations were served although no read of them could be exact (REL1, REL4, REL44, REL46).

[A later review](verdict-review.md#clickhouse) changed the rule for views that keep indexes, and the minimum version.

## Counters

A reversal needs a statement other than `SELECT` and `INSERT`, a mutation or a merge. `system.events` counts each: `OtherQueryTimeMicroseconds` when a statement ends,
`MutationTotalParts` and `Merge` when the work on a part starts. A running statement may already have taken effect, so `system.processes` is read first.
Only a running `DROP`, `TRUNCATE`, `RENAME`, `EXCHANGE` or `ALTER ... PART` that names the table or a database counts. Otherwise one long `OPTIMIZE` or backup would fail every join.

- **A cut** needs equal counters from before its last reading to after it. Tables then only grew, so equal lists mean no change. The interval is a few statements, and is repeated up to 100 times.
- **A read that can see a later insert** needs equal counters from before its statement to after the final reading. Besides the early assertion, that is an assertion whose check was disabled,
  and every pinned table if the snapshot is the moment of one late read. The last was a new find.
- **A table with a twin** whose engine needs a `FINAL` that the scan lacks needs the same.

| Option | Result |
|---|---|
| A narrower event | None. `EXCHANGE` and `DESCRIBE` raised the same events, apart from thread pool waits |
| A scalar subquery to order the two system tables | Not tried on shards, since the configured server evaluates those. The branches of a `UNION ALL` were read in order in 200 of 200 statements, under both analyzers |
| Keep the shortcut by which a lone statement is its own second reading, also for several tables | The counters would have to be equal around a whole long join. Only one table keeps it |
| A twin is any table with the *statement's* columns | `count(*)` of every raw table beside a summing rollup would need the counters. The type check names one column that the rollup lacks instead; the count stays trivial |
| Also guard pinned reads against twins of the same engine | Rejected by reasoning: every long join of yearly or staging tables would fail beside a client that sends `DESCRIBE`. KA1 stays open for these |
| Wrap our `EXPLAIN` in a `SELECT`, so that it raises no counter | Needs `CREATE TEMPORARY TABLE`. It now follows the session's last reading, and the printed `GRANT` makes it unnecessary |

**A wrong guess** was that only our `KILL` and `DESCRIBE` raise the counter. A query on an idle cluster failed, which I trace to the probe for frozen shards: `cluster(c, view(...))` asks a shard for the structure.
The probe now joins the table first, and calls `cluster()` only beside a late attempt. A profile that fixes the direct join reads the counters themselves through `cluster()`; that is tested only with local shards.

## Refusals

- **REL4.** A view needs only those of the seven settings that its query can reach, and a plain `SELECT` of columns needs none.
  A view with a text search or with `SETTINGS` that enable indexes, or with unknown inputs under `readonly = 2`, still returns what ClickHouse returns for it under the profile.
- **REL1, REL46.** `version_columns` is not used where a scan cannot verify its replica, and the checksums are deleted. **A wrong guess** was that the ordinary proof then suffices:
  an early assertion misses a reversed failover too, and a network fault raises no counter. Such a relation is now untracked, so a query reads it once.
  Two scans of an untracked or external relation in one statement counted as one read; they now count as two.
- **REL44.** A relation that accepts `FINAL` and has an unknown target is not served.

## Stale replicas

With a shard's first replica killed, a count returned 1 of 2 rows from a replica that ClickHouse knew to be stale. Statements now set `max_replica_delay_for_distributed_queries = 1`, the smallest limit,
and `fallback_to_stale_replicas_for_distributed_queries = 0`, unless `allow_stale_reads` is true. `select_sequential_consistency` covers only quorum inserts, and was not tried.

clickhouse-local cannot replicate: with a ZooKeeper, its tables stayed read-only for lack of an interserver port. A replicated table that is attached without a Keeper reports an unbounded delay, which the test uses.
How often real replicas report one second beside writers is not measured.

## Minimum version

`system.settings_changes` dates the behaviors that the connector needs. The last is in 26.3: earlier versions prune partitions before `FINAL`. `least` and `greatest` changed in 24.12 (PUB35).
No older server was run. The oldest chDB library on npm is 26.5, and 26.5.3 has no listener; Debian has 18.16.

## Cost

On 11 shared cores, with a load average of 60 to 80 on the machine's 32. The latencies mostly show that load.

`bench peak --engines=real --scale=0.05 --planners=1 --rate=80 --no-copies --warm-up=20 --duration=30`, with writers, one run each, without a wrong answer:

| Build | Queries | 40001 from ClickHouse | Other errors | ClickHouse CPU ms per query |
|---|---|---|---|---|
| Before | 2,458 | 0 | 1 | 4.59 |
| After | 2,458 | 0 | 0 | 4.33 |
| After, beside up to 11 `DESCRIBE`/s | 2,458 | 0 | 0 | 5.84 |

A sum over two tables through a planner, beside up to 12 inserts/s; medians in ms of alternating runs of 60 queries. None of the 720 failed.

| | Before | After |
|---|---|---|
| Inserts | 66, 68, 90 | 82, 76, 53 |
| Inserts and `DESCRIBE` | 92, 21, 29 | 40, 43, 94 |

A query of several tables sends one more shared statement, or two if it is a lone statement on unchanged tables, and two more whenever the counters have changed.
On the idle server, a query of `system.events` or `system.processes` took 2.4 ms, and `SELECT 1` 1.6.

## What remains

- A reversed `EXCHANGE` under a pin with a table of the same engine, or with one that is in another database, invisible or newer than the discovery.
- A replicated table applies another replica's `DROP PARTITION` without a local statement, so no counter rises. This is reasoned, and cannot be run here.
