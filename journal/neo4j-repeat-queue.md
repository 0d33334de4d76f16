# Repeats of graph reads under a backlog

Superseded by [neo4j-plugin](neo4j-plugin.md).

## Problem

Reads of duration T beside r commits/s need e^(rT) runs ([neo4j-snapshots](neo4j-snapshots.md)). On a cold or busy
server T grew, repeats added load, and T grew again. All runs below use the peak mix with writers at 250 queries/s, with a
restarted Neo4j, a new planner and all engines on one 8-core virtual machine, which the start saturates.

A trace of every statement, in a run with 181 errors 40001, showed three causes:

- Even `RETURN 1` took 36 ms. Scans were split by their measured duration, so 2,000 nodes became eight parts. Without
  spare connections those ran as eight serial round trips, which no interval between commits could hold.
- All failing reads repeated at once.
- Bookmark reads were a third of the statements, since their rule assumed a cost of 0.4 ms.

A small statement costs Neo4j 0.7 to 0.9 ms whatever it reads, 2,000 nodes 4.6 ms, and 20,000 relationships 43 ms.

## Changes, in order

| Change | Observation |
|---|---|
| From the third repeat, one at a time and the shortest first. A read that is slow because the server is gets 30 s | 2 errors in one run, on another machine than the trace |
| Parts by element count; repeats pipelined in one round trip; results shared with equal waiting reads; bookmark reads by their measured cost | 4 errors in one run, but a stall in another: merged look-ups used OR, which searched no index, and their scan of over 2 s apparently blocked the queue |
| Index searches within OR, and a second queue for long reads | No error in six of eight runs. One had 42 x 53000 for look-ups, and two had one 40001 |
| Waiting sessions lend their slots | No 53000 for a look-up in five runs; one had 3 x 40001 |
| A long read of small tables runs again with less pushed | Not measured alone |
| Look-ups bypass the queue, which refuses beyond 64 waiters | Before this and the lending, look-ups waited over 60 s in a fault run with three planners on one machine |

Other parts of the system changed between these rows, so they do not isolate each gain.

## Result

These pairs alternated on two machines. The middle two also differ in MongoDB's checks.

| Errors, old | Errors, new | Neo4j's CPU ms per query after 40 s, old | New |
|---|---|---|---|
| 42 | 0 | 4.8 | 3.2 |
| 32 | 43, before the lending | 6.6 | 5.3 |
| 4 | 1 | 3.3 | 5.8 |
| 29 | 0 | 4.6 | 3.8 |
| 13 | 0 | 4.3 | 5.6 |
| 35 | 4 | 8.1 | 4.8 |

The final code had no error in three runs, one of them at 330 queries/s, with 3.7 to 3.9 ms. The price is latency: the worst
p99 of 5 s was 1.6 to 3.2 s, because a report waits where it used to fail. It keeps its slots in other backends meanwhile.
A fourth run had 3 errors, all in one report, with 7.4 ms and waits of over 20 s. On a saturated machine the feedback is thus bounded, not gone.

The aim of 0.5 ms per query was not reached. At 350 queries/s, 55% of Neo4j's CPU read data, 13% started statements, 13% was
the JIT compiler and 4% compiled Cypher. Merging the checks of indexes into one statement would save under a tenth of the
statements, and less at higher rates, so it was not built.

## Rules at commit 4f668420

Neo4j has no snapshots, not even within a statement. Bookmarks show whether any transaction
committed during a read. If a query's reads did not all see one state, the connector repeats them
together until no commit overlaps them. If their rows have not changed, the query succeeds.
Otherwise it runs again on the repeated rows.

A query therefore needs one interval without commits that is as long as its reads from Neo4j, however
long it spends elsewhere. Commits to any label count.
A search for 3,000 keys or more, or a scan of 10,000 elements or more, runs as up to
eight concurrent parts, on spare connections, to shorten that interval.

| The reads take | They are repeated |
|---|---|
| Up to 150 ms | For up to 1 s, but at least 30 times |
| Longer | Once, and up to three more times if writers are seen to pause |
| Up to 200 times the delay that a cold or busy server adds to `RETURN 1` | For up to 30 s |

From their third repeat on, reads that take over two round trips queue on each planner, the shortest first, and share the results of
equal statements. Beyond 64 waiting reads, a query gets 53000. After the last repeat, a long read of tables with up to 50,000 elements runs again with less
pushed, and any other query fails with 40001.

## The limit counts queries

**Problem.** In one run on 24 cores, 8 of `Neo4jWriterTest`'s 48 clients got 53000, although the queue admits 64.

**Cause.** The limit exists to bound occupied client connections, but it counted waiting threads. A query that waits in the queue is
late, so it gets a hedge, whose read queues too. A trace showed 81 waiters of 48 queries. This is rare because the hedge must fall into
the same queue as its query, and lost hedges delay further ones: seven runs of the unchanged test never exceeded 48 waiters, and one of two runs with seven bursts of queries exceeded 64.
A wrong guess was the site queue's rule of 32 long waiters, since 48 - 8 slots - 32 is also 8.

| Option | Verdict |
|---|---|
| A higher limit | Still depends on the number of hedges and retries |
| No limit, since the time budget bounds each wait | Not measured. Waiting reports could fill a client's pool for 5 s |
| Count distinct queries | Chosen. It refuses a subset of what was refused before, and adds no work to the check below 64 waiters |

A shared statement counts as its first member. The test is `RepeatQueueTest.countsEachWaitingQueryOnce`.

Beside five other test classes on 10 cores, 19 of the 48 queries once reached their timeout of 20 s instead. That is the open KC3, so the class has reserved cores.
