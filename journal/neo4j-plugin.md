# Exact reads of Neo4j through an undo log

## Problem

Bookmarks prove a read only if no commit overlaps it ([neo4j-snapshots](neo4j-snapshots.md)). Reads of a busy hub took longer than the 50 ms
between commits. Their repeats saturated the server, 6 to 9% still got 40001, and the [queue of repeats](neo4j-repeat-queue.md) refused small look-ups.

## Options

Only the first was measured before the choice.

| Option | Verdict |
|---|---|
| Commit counters per label | Proved 3 of 80 scans of a table with 30 transfers per second |
| Log whole rows at each commit | Writers would read each element and its endpoints, and concurrent commits could log rows that never existed |
| Rewrite joins in Cypher to read former versions | A nested loop over all changed rows per outer row |
| **Log only what undoes each change** | Chosen. Neo4j already gives listeners the former values, and readers do the work |

## Design

A transaction is logged before it is applied, and numbered in that order, which respects locks and what it has read. A reader reads an element and then undoes
its logged changes. Undoing an unapplied change has no effect, so pending and rolled-back transactions need no special case.

A session fixes one position. A statement on one table returns element ids; changed rows are replaced by their former versions, on which Shunter evaluates the fragment.
A large result streams, and a function marks each changed row. A join, aggregate or sort stands if a one-column conjunct excludes every value that each changed row has had.
Otherwise the position advances if the earlier statements allow it, or the fragment is rejected and the query runs with filters and keys only.

Neo4j relinks all relationships of a node when it becomes dense, so a traversal might miss unchanged ones. This was reasoned, not observed.
Readers treat the relationships of a node near that degree as changed.

Without the plugin, repeats run in their query's own slot. A token bucket bounds those that end in failure. It replaced the queue of repeats, the shared repeats of small scans, and the time budget.

## Measurements

Single runs on 8 shared cores: scale 0.3, one planner, writers, 120 queries/s for 30 s. No query failed, and no checked answer was wrong.

| Neo4j requests per query | portal | peak |
|---|---|---|
| Changes fetched after each barrier | 0.72, of which 0.18 fetch changes | 0.45, of which 0.16 |
| Changes fetched with the barrier | 0.35 | 0.18 |

The store of copies also changed between the rows, so only the 0.18 and 0.16 are this change's gain.
The plugin's cost for writers has not been measured.

In HIST7's reproduction, 18,229 queries had no error, and the hub reads had a p99 of 141 ms.

## Wrong guesses

- A short join was rejected at once, because its first duration included the compilation. The server's execution time now decides.
- Statements were expected to dominate the requests. With copies, barriers and changes were 76 to 90% of them.
