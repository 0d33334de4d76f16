# One view of the cluster's queries

**Problem.** Behind a load balancer, an operator does not know which planner ran a query. `shunter.queries` and the console
showed one planner, a query only after its end, and 25 slow queries for 15 minutes. Ids restarted at 1, so an old link opened
another user's query.

## Decisions

The rejected options were judged on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Where rows live | On the planner that ran the query; a reader asks all reachable peers | Replicating them: every query would pay for a view that is rarely read, and texts would enter the Raft log. The price is that a dead planner's history is missing until it returns |
| Transport | The chunked calls of the distributed lake scan, with one 256 kB chunk in flight | One-way messages of up to 1 MB: a full log is over 10 MB, which would queue ahead of the commits on the same connection |
| Frequent pollers | `shunter.local_queries` | Pushing a predicate on `node` into the system connector: a second mechanism for the same effect |
| Ids | Microseconds since 2025, and 12 bits for the planner's index among the members | A stored counter: it repeats after a restored or empty disk. A 12-bit hash of the name: among 48 planners two collide with a probability of 24%. A UUID: `query_id` is a `bigint` that users sort by |
| What is archived | A statement as its session ended it | The engine's log: it lacks syntax, permission and planning errors, and its errors are not yet redacted for users of views |
| Storage | A file per ten minutes, of at most 2 MB | One size limit for the day: some minutes of overload, in which every query is slow, would evict everything else. An embedded database: a dependency for one append and one scan |
| Progress | Read on demand from the executor's counters | Publishing it per batch: work on every query for a rare reader |
| Running queries | A view of their own | More fields in the messages of `pg_stat_activity`: release 0.1.0 rejects unknown fields, so a rolling upgrade would lose sessions |
| Cancel | Names the session and the statement's start time, and asks for confirmation | The process id alone: with a pool, a click on a page that is 2 s old cancels someone else's statement |
| The cluster's latency | The slowest planner's, labelled so | Merged histograms: 600 of them per planner and refresh |

Ids exceed 2^53, so the console's JSON carries them as strings.

## The console

- A refresh replaced the whole page, which reset scroll positions and focus, and was skipped while text was selected, which
  left stale data without a sign. It now patches the existing elements, and a request has a timeout.
- "1300% used, 5% allowed" divided probes and the initial burst by a handful of queries. The page now states the counts, their
  period, and what the budget allows at present.
- A unit cost whose deviation is still that of the prior is shown as "not measured". The model does not know which work an
  engine cannot do, so there is no separate "not supported".
- The model keeps one drift time per subject. A history in the model would need a new format, so each planner derives one by
  comparing the model with that of a second earlier. It is lost at a restart.

## Not done

Time per operator in Shunter. Operators push batches into each other on several threads, so exclusive times need two clock
reads per batch and operator, and the subtraction of waits. The page shows their sum, beside the waits for connections.
