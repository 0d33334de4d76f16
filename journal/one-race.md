# One race

Superseded by [slowdown-causes](slowdown-causes.md) as to the hedges' accounts, and by [exploration-losses](exploration-losses.md) as to where the race loses.

**Problem.** The [second guard](guard.md) delayed, cancelled or skipped the best-known plan through trials,
fallbacks and breakers. A congestion monitor, an evidence filter and admission control each corrected the others, and
none of it could run on a simulated clock.

The race, promotion, search schedule and [queue](site-queue.md) now have 48 named numeric constants. The classes that
they replace had 146, without the old connection slots.

## Decisions

| Question | Chosen | Rejected, on paper |
|---|---|---|
| When an experiment runs | Beside the incumbent, queued and shared like it | Afterwards, on spare connections: that favored challengers, and nothing was explored on a backend with a queue |
| Limit on losing hedges | They lengthen the delay | A token bucket: noise empties it before a stall begins. A congestion monitor: one more state, with its own timeout |
| Who gets scarce permits | Sampling in proportion to saving x frequency, once permits are denied | A priority queue: its experiments no longer start with their queries |
| A hedge's search | On its own thread | Under the race's lock: it would delay the incumbent's result |
| Objective | The mean of latency and work; a shared statement's work is divided among its queries | A further price per load factor: measured times already contain the load, and its square would look like drift |

Work beyond the latency was earlier priced at 15% above 4 ms. Plans that scanned small tables concurrently then
beat key look-ups that cost the backend a fifth. The search does not yet predict which statements will be shared; only measured
costs reflect it. Neither change to the objective was measured by itself.

## A stalled operator

The peak mix on stand-ins, 9 planners, 1,200 queries/s, with the graph store's joins 10,000 times slower.

The first version lost badly. On one machine of 32 cores at scale 0.3, one run each:

| Phase | 0.1.0: errors, p99 ms | First race: errors, p99 ms |
|---|---|---|
| Cold start | 0, 212 | 0, 70 |
| Exploring, five rounds | 0, 49 to 188 | 0, 54 to 102 |
| Hidden hot keys | 0, 49 | 0, 199 |
| Warehouse joins 20 times slower | 0, 44 | 0, 171, and 134 runs of a plan above the bound |
| Graph joins 10,000 times slower | 0, 51 | **10,190 of 35,742** |

That machine was noisy: rounds with exploration paused had a p99 of 49 to 138 ms. The causes below come from reading
the code and the slow queries' placements, and were fixed together.

| Cause | Change |
|---|---|
| Look-ups that waited behind stalled joins started hedges, which lengthened the delay for the joins too | Reads and operators have separate accounts |
| Every join held a worker for its whole hedge delay | After one win, plans with that operator are late at their expected time. The incumbent still starts at once |
| A statement that overran took a long slot, which frees no worker | It is requeued if later statements have stopped completing |
| Stalled incumbents held every long slot, and their hedges needed one | One hedge per node runs beyond the lease, and no hedge is refused |

That was not enough. The following runs used six VMs of 8 cores at scale 0.1, and a stall of 20 s that began 65 s after
a cold start. Each is one run of about 25,000 queries, timed by the planners. Before the stall, p99 was 63 to 274 ms.

| Version | Refused | Over 1 s | p99, ms | Slowest, ms |
|---|---|---|---|---|
| 0.1.0 | 0 | 175 | 867 | 3,288 |
| The four changes above | 2,297 | 1,159 | 2,259 | 5,179 |
| After a win the hedge starts at once, and is paired with the incumbent, whose queue time counts | 872 | 482 | 1,504 | 12,809 |
| No hedge or experiment uses the stalling operator | 1 | 42 | 610 | 1,516 |
| Commit `0bf9d21b`, with the [widening long lane](site-queue.md) and other changes to estimation; two stalls on one cluster | 0, 0 | 0, 0 | 90, 81 | 389, 293 |

With the four changes, hedges still won 400 races in the last 12 s, so promotion was not happening. By reading, a winning
hedge was compared with the incumbent's mean from before the stall, and lost, since the backend was slow for every plan.

The design's premise, that the queue alone keeps stalled statements from filling a backend, was wrong: 12 workers fill in about
0.1 s, within one quantum. Knowledge of the operator has to be shared between classes, as the breakers did. Unlike a breaker, it now
never keeps an incumbent from starting.

Two further ideas failed `SiteQueueTest`. Requeueing whenever four statements run without a completion also requeues during a
pause. A quantum of 10 times the median statement raised look-ups' p99 beside a saturating plan to 111 ms, against a limit of 100.

Races cancel far more runs than clients do, which exposed an older defect: a shared statement filtered its rows with each
member's cancellation token, and reported one member's cancellation to all.

## Where the race still loses

- **Exploration does not end on noisy machines.** After 100 s of exploring on the VMs, experiments were still 4 to 6% of the queries and
  8 to 10% of backend time. 81 classes had drifted without any real change, and one changed its plan 9 times. On the 32-core machine
  the first race used 4 to 6% of backend time, and 0.1.0 used 5 to 7%. The load factor probably lags or misses the planners' own
  slowdowns. Untried: discard a comparison only once a new pair contradicts it.
- **Drift is not shown.** One run of `bench drift` on the VMs at scale 0.3, with the third version in the table, refused 4 to 7% of the queries after adapting,
  at a backend other than the slowed one. The cause was not found. The affected templates did change their plans, and changed
  them back. The growth cases cannot run with remote backends.
- The 134 runs above the bound in the first table were not investigated.
