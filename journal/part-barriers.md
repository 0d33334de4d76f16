# Barriers and loads for parts and files

## Problem

ClickHouse and the lake each had their own cache, which the store of segments replaces. The store needs a cheap reading of a table's state, and loads of single parts.
ClickHouse also took the most CPU of all backends, and continuous inserts could cause 40001 (KA8, KA13).

Figures are ClickHouse's CPU in ms, over 120 to 300 statements on one connection, on a shared machine with a load average of 20 to 60. Differences under 20% are noise.

## The cost of a reading

| Statement | ms |
|---|---|
| `SELECT 1` | 0.7 |
| `system.parts` | 1.4 to 2.2 |
| Definition, parts, row policies and a grant in one `UNION ALL` | 4.3 |
| The same with the definition in a scalar subquery, as the former copies ordered it before the parts | 11.0 |
| The same with the scalar subquery in no further subquery | 7.2 |
| A five-branch reading with and without 25 settings in a `SETTINGS` clause | 5.9; 4.4 |
| Those settings in the URL | 4.0 |
| The counters, as a subquery | 4.3 |

So a barrier is two plain statements in order: the catalog, then the parts. Readings of system tables have no override clause, and the local counters no subquery.
Only queries of several tables need the counters, so the store says which scopes need one instant.

| Rejected | Reason |
|---|---|
| `system.events` alone (1.3 ms), and the rest only if it changed | A reloaded `users.xml` or a replicated grant raises no counter |
| `CHECK GRANT` (0.6 ms) | It is no `SELECT`, so it would raise the counter that proves cuts |
| No override clause on look-ups | 5.9 against 6.2 ms of latency |
| Five other settings, or the older analyzer, on look-ups | 5.7 to 5.9 against 6.2 |

**A wrong guess:** that the branches of a `UNION ALL` list their parts in order. Older sources fill `system.parts` while the pipeline is built; newer ones read it lazily.

## Loads

A scan has its storage snapshot before its scalar subqueries run, which a test checks. So a load lists its own parts in such a subquery, and no later merge can fail it.

A mutation renames every part. A wide part is identified by the hash of its files, so only changed parts are loaded again. With one part of 1.5 million rows and a mutation every 5 s,
that still took over a second each time. A mutated part is therefore divided by offsets, which `UPDATE` and lightweight `DELETE` keep.

| Over one part, two runs each | 1.5 million rows, 12 columns | 5 million rows, 4 columns |
|---|---|---|
| Reading all columns | 50 | 105 |
| Sum of `cityHash64` per piece | 85 | 170 |
| Sum of `sipHash128` | 1,735 | 1,605 |

`sipHash128` costs more than the reload. `cityHash64` has a random seed per process. A change goes unnoticed if the 64-bit sums collide, and the hash is not designed to resist a writer who constructs collisions. The division was [removed](bugs/COPY10-hash-of-pieces.md) for that reason. It then used [one SHA-256 per piece](bugs/COPY660-dispatch-mix-is-slower.md#pieces-by-sha-256), which [the predicates of mutations](part-rewrites.md) have replaced.

A mutation also outdated each zone map, which then waited for 32 scans. The look-ups that a map has served now count towards its next build. That was not measured alone.

## Cuts beside inserts

After two readings that differ, one statement lists the parts twice: in a scalar subquery, and in its scan. No round trip lies between them.
A read of shards is confirmed when its statement ends, not when the query does.

The lake lists the directories that changed until they agree, between two listings of the whole table that agree elsewhere.
Accepting a listing whose additions all sort after the previous additions would also serve one flat directory, but assumes that a store scans each page in key order. It was not built.

## The lake's barrier

A listing now serves every query that began before it did, also one that asks later. The right to list does not imply the right to read, so each run reads one byte of every file that it uses, and of at least one.

At 128 million rows on separate machines, a look-up waited 43 ms for the listing, the barrier's read of a random file, and then the check of its own files. Now:

- That check starts with the read index, from the files whose bounds the scan's own conditions overlap. Only files that a join's keys select are checked afterwards.
- A barrier of one scope reads no file.
- Checks of up to 15 files share one round every 10 ms, instead of four rounds every 5 ms.
- A changed file keeps only those queries waiting that overlap its footer's bounds on every column.

Four kinds of lake queries at scale 1, on four contended cores without network delay or writers; one run of 12 s each:

| Queries/s | Mean of a look-up by id, before; after, in ms | SeaweedFS's cores, before; after |
|---|---|---|
| 180 | 19.8; 21.2 | 1.38; 1.40 |
| 540 | 83; 48 | 1.94; 1.91 |

So S3's CPU is bounded, but not yet equal at both rates, and these changes did not lower it there. Listings run back to back, and SeaweedFS walks a table's 36 directories in turn.

Rejected: checking all recently used files in every round, which reads 36 files where a query needs one; and `HEAD`, which needs no right to a KMS key.

## What remains

One run of `bench peak --mix portal` at scale 0.1, with one planner, 120 queries/s and a load average of 90, had no error and no wrong answer in 6,834. ClickHouse took 4.9 ms of CPU per query and S3 2.2, with the writers.
Both together received 1.5 requests per query. The largest were ClickHouse's barriers, 27 per second, and listings of whole partitioned tables, 18 per second. At that rate they are hardly shared.
