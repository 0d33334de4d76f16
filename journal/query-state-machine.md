# One state machine for a query

## Problem

A query passed through seven nested retry loops, in `QueryHandle`, `QueryLifecycle`, `QueryRetries`, `Attempt` and `Execution`, and their limits multiplied.
The outer two built a new deadline and a new admission for each pass. `RetryCauseTest`, run before the change, showed it: after a view was replaced during a run,
the backend's second session had a later deadline than the first. So a statement could run for several times its `statement_timeout`, or get 53000 after doing work.

A query on copies also waited three times in a row: for the majority that confirms its rights, for its read index, and for the commit of its observation.

## Design

    admit > (bind, plan, request the read indexes) > confirm the rights
      > ANALYZING > PLANNING > RUNNING > COMMITTING > AUTHORIZING > VALIDATING > FINISHED
    A retry returns to ANALYZING, PLANNING or RUNNING.

`QueryStateMachine` has the loop. The session supplies analysis and authorization as a `ClientQuery`. Whoever sees an error names its `RetryCause`, and `RetryPolicy` decides from that and the earlier causes.

| Cause | Continues at | Ends because |
|---|---|---|
| Changed table, also under `COPY`; changed inferred column or view with hidden rows | ANALYZING | Three retries for all of them together |
| Changed view or primary | ANALYZING | It is looked for only once |
| Untried form | ANALYZING | Laziness only rises |
| Process pause, newer model | ANALYZING | The deadline |
| Abandoned local plan | PLANNING | The next plan is searched |
| Lost snapshot | RUNNING | Two to eight retries per attempt; preemptions until the deadline |
| Outdated or damaged copy | RUNNING | The third run reads no copy of that backend |
| Rejected pushdown, failed operator | RUNNING | Restrictions only grow |
| Wrong estimate | RUNNING | Caps are removed after six |
| Timeout, failed fallback | RUNNING | `FallbackSchedule`, and the deadline |

`Attempt` runs one plan per call and prepares the next. Experiments, counts, replay and warm-up call it in a loop of their own, without the other states.

## Options that were rejected

These were decided by reading the code and its tests, not by measurement.

- **VALIDATING before COMMITTING.** The commit's round also activates the inferred columns and views that other planners have committed, which is what validation looks for.
- **One budget for all causes.** A changed table first appears as a lost snapshot, and can spend all retries of the attempt before the catalog is read again.
  The new analysis would then fail at the first concurrent write. So snapshots have a budget per attempt, and definitions one per statement.
- **A budget for changed views.** A query of the system catalogs counts as outdated after any commit, so it would fail beside continuous DDL.
- **An asynchronous majority round.** The read index is already a future, so the connection's thread requests it and then waits for the majority as before. The cluster needs no new call.

## Two waits

If any table of a query has a copy, the query is bound and planned under the planner's present catalog, and its plan requests its read indexes. Only then the majority round runs.
The requests belong to the statement (`ReadIndexes`) until a run takes them.

- **Rights.** No row is read before the round and the check of the grants. The early requests are kept only if the catalog's revision, the tables' definitions and the template are unchanged.
- **Errors** of the early step are dropped. One that persists is raised again after the check.
- **One state of the backend.** The barrier still begins after the statement's arrival. A new primary changes the catalog's revision, which discards the requests.
- **Model versions.** The plan can come from an older model than before. The commit compares it with the newest, as it always has.
- **Admission comes first,** since the early step may now search. A long wait in the queue then also precedes the round, instead of following it.
- **Pairs.** The incumbent's run no longer contains the part of the barrier that overlaps the round. An experiment therefore requests its read indexes before its permit.

| A plan requests early if | Verdict |
|---|---|
| It is local, and its last three runs were hits | The first version. New shapes, searched plans and the three runs after any pending range waited three times |
| It has a table with a copy | Rejected by reasoning: with copies of 2% of the data, most queries would add a scope to a barrier that they never use |
| **Its last runs were hits, or the layout of the latest version covers its filters** | Chosen. It reads no row, and follows the parameters |

Three waits remain for a query that is volatile, has `LIMIT 0` or divides an inferred integer column, for a scope that only keys can narrow, and in the first runs of a searched plan whose table has a version that takes over 1 ms to read.

An abandoned local plan gives its requests back, and the searched plan takes them. The first attempt at this kept the ticket in every run, whose soft reference then retained dropped segments (`RunningReadTest`).
Now only a local run keeps it, and a searched run ends the requests that it has not taken before it waits for slots.

**Slow barriers.** A local plan was refused if a version's barrier took twice the table's fastest statement. Load raises the first figure and not the second, so on stand-ins 25 to 66% of the queries lost their local plan.
The barrier now counts as the plan's work: it is accepted within the limit of work, and above 3 ms it makes the class look for challengers.

## Times

`QueryTimes` gives each instant to the open waits for backends, in equal shares, and otherwise to the phase of the statement's thread. So the parts add up by construction, also for a query that fails in a wait.
A wait in a backend's queue counts only while no other is open, as it did in `execution_ms`, on which the check of P3 relies.

Rejected by reasoning: the sum of the tasks' times, which exceeds the elapsed time, and the exact critical path, which needs the dependencies between operators.
The price is that operators count for nothing while another branch waits for a statement. A connection counts as such where the statement's own thread opens it through `Endpoint`; those of MongoDB, the lake and parallel ranges count as their statement.

In a profile of one planner at 2,700 joins/s on copies, `QueryTimes` had 61 of 5,187 samples of 2 ms: about 2 µs per query.

## Tasks

`QueryTasks` meters, cancels and joins the counts and the monitor of `StagedExecution`. The search for a fallback stays with `TimeoutMonitor`: all queries of a class share it,
so the end of one query must not cancel it. It is metered as the work of the user who started it, and joined when the planner stops.

## What is missing

- The aim of fewer lines was missed. The engine's states, runs, retries, fallbacks and experiments, with the session's and the executor's parts of them, have about 7,200 lines and 54 named thresholds; `ec65f4c2` had 5,700 and 56.
  Local plans, `QueryTimes` and the types of states and causes are new. The two large candidates for deletion stay: [fallbacks beat their alternative](promotion-by-pairs.md), and `StagedExecutionTest` needs the counts and the monitor.
- The second wait was not timed by itself. Tests show that the barrier overlaps the round.
- Only `QueryTimes`, `RetryPolicy` and the fallbacks take their time from the caller. The tests of the other retries compare deadlines instead.
