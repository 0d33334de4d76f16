# Local plans

## Problem

On copies, a query of the dispatch mix cost a planner 3.75 ms of CPU at saturation (`ec65f4c2`), and a new shape 7.25 ms, although the operators needed 0.4.
The rest paid for machinery that only statements need: the search, the counts of a staged run, leases, a fallback's timer, and plans that were shaped for backends.
A prototype that ran the logical plan directly doubled the rate. It had no class, observation, log entry, cancellation or limit, and kept the logical join order.

## Options for the join order

| Option | Verdict |
|---|---|
| The prototype's: each join runs the input with the smallest leaf, and passes its keys to the other | Rejected by reasoning. In `dimension JOIN facts JOIN few_rows`, one dimension row selects a million facts before the ten selective rows are read |
| A bind join for each table, in an order from the estimates | Rejected by reasoning. It buffers each intermediate result and boxes its keys |
| **Reduce the leaves first, then join** | Chosen. `FragmentRead` already did this within one backend's fragment: the smallest scan is resolved, and its keys constrain all its neighbours. A scan between two selective ones gets both constraints |

After the reduction, the order matters little. `JoinOrder` streams the largest input through hash tables of the others, and takes joins that cannot add rows first.
It uses the search's own `JoinGraph`, so conditions that can fail keep their position. Compiled orders are cached by the ranks of the leaves' row counts; all inputs of one batch have rank 0, so a look-up has one order.

Only the keys of scans reduce other scans. The result of a top-N or an aggregate does not, nor does a key that an expression computes. Such a query exceeds the limit below if its inputs are large, and is searched. Keys do not cross a view's barrier in either direction: the keys of hidden rows let a reader test a hidden value with an expression that fails on one row of its own table (COPY2000).

## How it learns

A miss must fall back to a plan with statements, and that plan must keep its own measurements. With one class, the local plan's time would be the baseline from which the statement plan "drifts".
So executions that copies may cover have a **second class**, derived from the first. Its first incumbent is the local plan. No stored format changes: the recipe is a placement without steps, which only this class holds.

- Below 3 ms of work, a class gets no search and no experiment, since no statement is cheaper.
- Above that, searched plans challenge it in pairs, as in any class.
- A first run may do 25 ms of work. Beyond that, a searched plan becomes the first incumbent, and the local plan a challenger.

The limit is checked twice: against the estimate from the reduced row counts, and against the steps that the operators charge, which catches joins that multiply rows.
Elapsed time was rejected as the measure. Under overload it would abandon local plans, and the searches would add to the overload.

## What was left out

- A work sample for the site `shunter`. All local runs would share one shape with times from 0.05 to 25 ms, which the trainer would take for drift. So local runs do not raise the price of the planners' CPU. A sample for the price alone was rejected by reasoning: the price follows the cluster's concurrency, not its utilization. At 12,000 queries/s of 0.4 ms it would rise from 0.25 to 1.7 on planners that are mostly idle, and push queries to the backends, whose statements cost a planner more than local runs do.
- Row samples. A covered class does not use the row model.
- Volatile queries, since an abandoned run would repeat their calls.

## Checks

`RandomQueryTest.localPlansAgreeWithPostgresql` with 1,500 queries (4,500 executions) had no mismatch.
In the first run on real engines at scale 1, local plans answered 90% of the dispatch mix and 98% of the stationary mix; most of the others read a table that was not yet held whole.

## What it gained by itself

`cc7b9506` against `734f61cd`, alternately on a quiet 32-core machine with a new sandbox for each run. No answer was wrong.

    bin/shunter bench peak --engines real --scale 1 --planners 1 --mix stationary --warm-up 40 --duration 15 --saturate 30 --profile 0 --check-share 0.03

| Three runs each | Without | With local plans |
|---|---|---|
| Planner CPU per query at saturation, ms | 1.45, 1.49, 4.99 | 1.28, 1.36, 1.19 |
| The same for look-ups alone | 1.11, 1.16, 1.21 | 1.01, 0.98, 0.91 |
| Queries/s in the closed loop | 7,504, 7,576, 711 | 7,987, 7,193, 8,499 |
| At 1,200 queries/s: p50, ms | 17.3, 18.1, 18.6 | 17.7, 21.8, 16.8 |
| At 1,200 queries/s: p99, ms | 150, 167, 191 | **231, 287, 193** |

**The guess that they would double the rate again was wrong.** They save 14% of the CPU. The prototype was measured against `ec65f4c2` and on the dispatch mix, which has 10% new shapes; this baseline already has table versions and an index on every searched column.
The closed loop left 5 to 10 cores idle, so waits bound its rate. The third run without local plans collapsed while most cores were idle, and was not traced.

**The p99 got worse, and that was not traced either.** The slowest 1% all sent a statement, presumably during ClickHouse's mutations, which were still digested then.
By the code, such a query waits for the read index and the pending range twice, once in the local plan and once in the searched one, and its uncovered class is seldom warm.

## Found afterwards

- `SELECT 1 FROM t HAVING true` has a table but no scan, and failed in a local plan without backends.
- A version that is a checksum has a slow barrier, which is weighed against the fragment's statement. A local plan has none, so any such barrier above 1 ms ruled it out. It now uses the table's recent statements.

## Found by independent tests

- Keys crossed a view's barrier: a scan of hidden rows reduced the reader's own scan, whose errors then revealed them. No keys cross a barrier now.
- Without a timer, a run beside a paused backend noticed its deadline only when the barrier failed, after 2 s. Its waits now end at the deadline.
- On stand-ins under load, a version's barrier often exceeds twice the table's fastest statement, and 25 to 66% of the queries then had no local plan. The barrier now [counts as work](query-state-machine.md#two-waits).
