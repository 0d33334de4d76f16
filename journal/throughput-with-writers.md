# The peak mix beside writers

## Problem

The new snapshot proofs, definition checks, race and queues had never run at scale 1 with writers. The
targets were no error at 1,200 queries/s, twice the released version's rate, and 1 ms of planner CPU per
query at saturation. **Only the first is met.**

## Findings and changes

| Finding | Change |
|---|---|
| Each MongoDB session listed the collection's indexes, which cost the planner as much as its statement (2.6% of the profile each) | A: one check per snapshot time |
| After a commit, concurrent Neo4j sessions each repeated the same schema checks | A: one check at a time, which the others then share |
| Nearly all errors came from a report that scans 20,000 relationships in 58 ms or more, beside 20 commits/s | A: scans run as up to 8 parts |
| Small tables were read again by every query | A: [table copies](table-copies.md) |
| Parts got no further connection while any statement was queued, so under load they ran serially | B: short reads borrow connections ahead of the queue |
| Dependent statements waited for another backend's snapshot verification | B: verify on another thread. Reverted; see below |

An eighth of that scan took 16.4 ms when selected by the relationship's id, 11.3 by a range of its key, and
7.3 by the start node's id. The last also needs no key and misses no row whose key is absent.

## Measurements

`bench peak --engines real --saturate` on 32 cores, with 3 planners, 45 or 50 s of warm-up from an empty model, 15 or
20 s measured, and 8 or 10 s of closed loop. CPU therefore includes JIT compilation. There are only two
alternating runs per version, no change was measured alone, and no rate was held for 60 s. The second series has
other commits too, and ten times the ledger queries.

| Series | Version | p50, ms | p99 | p99.9 | Errors in the warm-up | Closed loop, queries/s | Its errors |
|---|---|---|---|---|---|---|---|
| 1 | Before | 11.6, 12.9 | 64, 105 | 334, 597 | Not recorded, at least 2 | 2,572, 2,228 | 472, 720 |
| 1 | A and the overlap | 11.4, 10.4 | 68, 56 | 247, 267 | At least 8, 9 | 2,458, 2,774 | 95, 82 |
| 2 | A | 40 (a busy host), 11.7 | 232, 74 | 1,068, 284 | Not recorded | 1,988, 2,862 | 19, 1 |
| 2 | A and B | 10.8, 11.1 | 79, 76 | 227, 219 | 0, 0 | 2,888, 2,676 | 0, 1 |

No run had an error after its warm-up at 1,200 queries/s, and none of a million checked answers was wrong.
In the last row's closed loop all cores were busy, at 12.3 ms per query: planners 3.5, MongoDB 3.5,
Neo4j 1.9, ClickHouse 1.8, PostgreSQL 1.1 and the lake 0.5.

**One ledger violation is unexplained.** The first run of "Before" counted one, and its description was not
kept. A failed commit of a writer counts as one too. 90,000 further ledger answers had none.

## What failed

- **Overlapped verification** (the commit "Overlap slow snapshot verifications with the rest of the query")
  lowered p50 by less than the spread between runs. One of its four runs also had at least four errors 57014 whose
  cause was not found, and which need not be its own.
- **MongoDB's type checks** were my first suspect for the monthly report. On a busy machine it took 860 to 1,030 ms of CPU
  with them, 860 to 990 without, and 550 to 870 with a filter that matches nothing. Four other forms of the checks were
  within that spread. The cost is fetching the month's documents, which only an index or a copy avoids.
- **The planner's profile is flat.** At 300 queries/s the scheduler, poller and timers had a fifth of it, each connector
  3 to 7%, and the log 6%. Reaching 1 ms needs another I/O path, which was not built.

On a machine with a load of five to ten times its cores, reads of the graph still fail with 40001 (0.1 to 0.3% of the mix),
because every read then outlasts the interval between commits.
