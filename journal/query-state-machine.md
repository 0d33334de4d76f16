# One state machine for a query

## Problem

A query passed through seven nested retry loops, in `QueryHandle`, `QueryLifecycle`, `QueryRetries`, `Attempt` and `Execution`, and their limits multiplied.
The outer two built a new deadline and a new admission for each pass. `RetryCauseTest`, run before the change, showed it: after a view was replaced during a run,
the backend's second session had a later deadline than the first. So a statement could run for several times its `statement_timeout`, or get 53000 after doing work.

A query on copies also waited three times in a row: for the majority that confirms its rights, for its read index, and for the commit of its observation.

## Design

    (bind, plan, request the read index) > confirm the rights > admit
      > ANALYZING > PLANNING > RUNNING > COMMITTING > AUTHORIZING > VALIDATING > FINISHED
    A retry returns to ANALYZING, PLANNING or RUNNING.

`QueryStateMachine` has the loop. The session supplies analysis and authorization as a `ClientQuery`. Whoever sees an error names its `RetryCause`, and `RetryPolicy` decides from that and the earlier causes.

| Cause | Continues at | Ends because |
|---|---|---|
| Changed table, inferred column or view with hidden rows | ANALYZING | Three retries for all of them together |
| Changed view or primary | ANALYZING | It is looked for only once |
| Untried form | ANALYZING | Laziness only rises |
| Process pause, newer model | ANALYZING | The deadline |
| Abandoned local plan | PLANNING | The next plan is searched |
| Lost snapshot | RUNNING | Two to eight retries per attempt; preemptions until the deadline |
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

If all tables of a query have copies, it is bound and planned under the planner's present catalog, and a local plan requests its read indexes. Only then the majority round runs.

- **Rights.** No row is read before the round and the check of the grants. The early request is kept only if the catalog's revision, the tables' definitions and the template are unchanged. Otherwise the query starts again, with a new read index.
- **Errors** of the early step are dropped. One that persists is raised again after the check.
- **One state of the backend.** The barrier still begins after the statement's arrival. A new primary changes the catalog's revision, which discards the request.
- **Model versions.** The plan can come from an older model than before. The commit compares it with the newest, as it always has.

A query takes the three waits if it is volatile, has `LIMIT 0`, divides an inferred integer column, has a searched plan, or has missed its copies in one of its last three runs.
A local plan's learned cost no longer includes the part of the barrier that overlaps the round, while that of its experiments and of searched plans does.

The searched plan that follows an abandoned local plan requests new read indexes. Reusing them was built and reverted: `CopyReads` kept its latest ticket,
whose soft reference retained dropped segments for the whole run, which `RunningReadTest` forbids. Only a local run should keep it.

## Tasks

`QueryTasks` meters, cancels and joins the counts and the monitor of `StagedExecution`. The search for a fallback stays with `TimeoutMonitor`: all queries of a class share it,
so the end of one query must not cancel it.

## What is missing

- Nothing here was timed. Tests show that the barrier overlaps the round, but not what that gains.
- The aim of fewer lines was missed: the path has about 600 more. States, causes and the session's interface are now types, while no mechanism was deleted.
  Fewer lines need fewer causes: the retries for inferred columns, and staging.
- `Execution.run` still has its own loop for outdated copies, and `SessionStatement.readTable` one for `COPY`. Both are within the statement's deadline, but each pass of the latter is admitted again.
- `QueryTimes` has three phases, and does not name the backend of a wait.
