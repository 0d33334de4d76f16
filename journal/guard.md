# The guard, second design

Superseded by [one-race.md](one-race.md) and [promotion.md](promotion.md).

## Problem

The first guard ([plan-changes.md](plan-changes.md)) started one hedge, or replaced the served plan
for good. Three things showed that it did not keep P3:

| Evidence | Cause |
|---|---|
| `firstRunEscapesAJoinThatWouldTakeMinutes` timed out now and then | The hedge had no guard. It reproduced with a budget of 0, where no table is probed: the stand-in showed the stalled join, and beside it a hedge that sent one table's keys and joined them in the same backend. By reading, a hedge that met its row cap was also planned again without its restriction |
| 5.2 s against 40 ms after Neo4j had restarted | The best-known plan was cancelled, and its replacement could run for any time |
| 2,397 of 7,757 queries failed while one backend's joins took minutes | Each class had to find out for itself, and meanwhile its joins took all 12 workers, so every hedge queued behind them |

## Options

| Option | Verdict |
|---|---|
| Never cancel the best-known plan | Keeps the bound trivially, but stalled statements then block a backend until their timeouts |
| Alternate the plans with doubling timeouts | Needs no estimate, but the worst case is about 7 times the better plan |
| Cancel only while the bound can still be kept | Chosen. A plan that was cancelled after time L needs more than L, so if it restarts at 2 L, the query takes less than 3 times its time |
| Cancel a late hedge for the next one | Rejected on paper: when all estimates are low, it cancels the one plan that would finish. Up to three hedges now run together |
| Wait for the model to learn the slow operator | It does, but only from runs that end, and the workers fill within 0.1 s |
| Limit each node's late statements per operator | 9 nodes with 2 each already exceed 12 workers |
| A circuit breaker per backend and operator | Chosen: three stalls on one node protect all its classes, first runs included |

## Results, in order

Each row is one run of `bench exploration` at 1,200 queries/s on 9 planners, in the phase whose joins
take minutes. No run had an error. The last two columns count single runs above the bound that the
audit gives to the guard. They are rough: from the fourth row on, a fallback whose best-known plan had
run for a third of its time counts as a hedge, and the fifth excuses fewer long races.

| Change | p99, ms | Slowest, ms | In that phase | In the steady phases |
|---|---|---|---|---|
| The design above; a backend is blocked after 150 ms of silence | 162 | 1,381 | 23 | 5 |
| 100 ms; trials wait 3 s for experiments, and are guarded by the node's recent time | 127 | 1,300 | 6 | **36** |
| 400 ms unless the backend has answered since the statement was due, and 5 times that while the node is late | 253 | 2,055 | 27 | 0 |
| Without that factor of 5 | 223 | 1,172 | **275** | 0 |
| An empty or slow join does not close the breaker, and no probe in mid-race before 1 s | 159 | 935 | 83 | not run |
| The same guard, two runs of a later commit | 70, 72 | 1,248, 363 | 22, 1 | 0, 0 |

## Wrong guesses

- **A silent backend is a blocked one.** A pause of 200 ms, which these machines have often, opened
  the breakers of a healthy backend: the 36 runs above, and 153 of 202 fallbacks in the fault run.
  Stalled statements differ from a pause in that other statements overtake them at first.
- **The bound makes a cancellation harmless.** It holds per query, but on a saturated machine the
  cancelled query loses its position in every queue, and the work adds to the overload: 307 of 649
  fallbacks and 638 of 2,935 guard runs were above the bound. Trials now need a steady node and free
  connections, and a plan is cancelled under load only after five times the usual wait.
- **A trial cannot hurt, since the best-known plan starts at its expected time.** After a cold start
  that time was 200 ms for a plan of 7 ms. One noisy pair also started trials of slower plans.
- **Any completed join shows that joins work again.** A join without rows is free at any slowdown.
  It probably closed the breaker; then every waiting query restarted its join, and a probe without a
  free connection cancelled the fallback that it was meant to back up. That was read from the race
  times of the 275 runs, and both were changed together.
- **A test may stall whichever statement comes second.** It was sometimes a scan that every plan
  needs. The unit tests now run on an empty model, whose plans do not depend on timing.

After the change, `PromisesTest` passed 20 of 20 times on 2 or 6 pinned cores of a machine with a load
average of up to 170, and `PlanGuardTest` 20 of 20 times on 2.

## What remains

In the first second of such a stall the backend answers nothing, under any plan, and the queries that
arrive then exceed the bound. Detection takes at least 3 times a statement's expected time, and the
workers fill faster. A query with a volatile function has no guard.
