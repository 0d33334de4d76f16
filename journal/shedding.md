# When to refuse queries

**Problem.** The [first queue](site-queue.md) was designed in simulation. It shed once a wait of 25 ms had lasted 3 s. On real engines it refused
hundreds of queries at every cold start and after outages, yet behind a full client pool it hardly refused any: at twice the sustainable rate, goodput was 0.04.

Unless stated otherwise, a figure is one run on an 8-core virtual machine with one planner, the real engines at scale 1 and the driver.
`max_connections` is 24, and 213 or 1,667 connections stand for a third of 640 or 5,000. Counters printed once per second gave the causes.

## Causes

| Finding | Change |
|---|---|
| A standing wait of 25 ms is a busy site, not an overloaded one. The target was that low only because a pool hides its backlog | The planner counts each user's busy connections. Without an exhausted pool, shedding needs a wait of 500 ms |
| Nothing in a queue tells a cold backend or an outage's backlog from overload | The events do: a start, a backend's return, or a stalled pool begins a recovery |
| Shedding ended only after a second without any refusal, which random arrivals near the capacity prevent | It ends below a tenth of refusals |
| **The concurrency limit never acted.** It started at twice the lease, and each kind of statement took its first, cold duration as its baseline. It stood at 127 while statements took 13 times as long as usual. I had expected it to be too low | One baseline per site, raised only at low concurrency. The limit stays near the concurrency in use |
| 67 of a cold Neo4j's 127 statements in one second were cancelled, and queued for the long lane | A longer quantum for a plan's first runs. A plan's waiters start once it proves short. Credits for any plan, as before, would also admit real reports |
| Sessions that waited for Neo4j held 23 of PostgreSQL's 24 slots | They leave a quarter, and take none while another of their backends has stalled |
| Slots beyond the lease counted against it: 7 were in use of 3, and 37 statements waited up to 21 s | They no longer count |

Rejected on paper: shedding only once throughput stops rising, since a cold backend's throughput is too noisy; and serving the newest
query first, since the old ones still fill the pool.

## Is the limit needed?

Static data, 1,300 queries/s for 30 s. Answers within 1 s per second, over 650, on two machines:

| Limit | 213 connections | 1,600 connections |
|---|---|---|
| None but the lease | 0.19, 0.14 | 1.41, 1.17 |
| Adaptive | 0.90, 1.35 | 1.58, 1.62 |

Without it the backlog is in the backends, where the queue cannot see it. At a cold start it loses, however: it fell to 5, which a few
statements of 1 to 2 s filled while cores were idle, and the median after 20 s was 6.4 s against 1.7. So it is off during a recovery.

With a searched rate of 952 queries/s, goodput behind the pool was still 0.33. Refusing only the queries that would wait 25 ms
just balanced the arrivals, and left 3.6 s of backlog in the client. A shedding site now refuses at any queue while the pool is exhausted.
Behind 1,667 connections, goodput was 0.74 of a searched 1,250 queries/s, and 0.75 of 972 with the old queue. Steps of 8 s
overestimate the sustainable rate, and the driver and the refusals take CPU from the same cores.

## Old against new

With writers, 1,400 queries/s for 60 s; the searched sustainable rate was 750. Commit `014f85ca` ran between the three new runs, which also contain other changes.

| Connections | Version | Answers within 1 s per second, over 700 | p99 from 5 s afterwards, over before | Errors other than 53000 |
|---|---|---|---|---|
| 213 | Old | 0.03, 0.02 | 477, 803 | 156, 143 |
| 213 | New | 1.33, 1.38, 1.24 | 1.2, 1.0, 0.9 | 1, 1, 0 |
| 1,667 | Old | 0.76, 0.51 | 0.7, 1.1 | 63, 100 |
| 1,667 | New | 0.97, 1.00, 0.93 | 1.0, 1.0, 1.2 | 4, 0, 10 |

Admitted queries took up to 60 s, so the remaining errors are probably the client's timeout.

## Analysts

One closed-loop analyst beside 300 dashboard queries/s, on static data. The dashboards' statements did not wait for slots at all; they ran twice as
long, since the analyst's parallel work takes the cores that all engines share.

| Analyst's parallelism | p99 over alone | In a shared pool | Analyst's queries in 20 s |
|---|---|---|---|
| Default: 6 ranges, 4 threads | 2.4 | 5.5 | 164 |
| None | 1.35 | 1.7 | 89 |

Both runs were without the adaptive limit. The default stays: the peak mix's reports are as long as these queries, so they would slow down as much.

With writers, the dashboards' p99 in a shared pool was 253 to 682 ms in six new runs, and 168 to 576 in four old ones, so it may have become worse. A further
comparison gave 262 to 1,076 ms with the adaptive limit and 265 to 485 without, four runs each. The sampled seconds showed no waits in the short lane, so the cause is open.

## Leases

With simultaneous decisions, the old leases could exceed `max_connections`. A raised claim now takes effect once all reachable peers have
acknowledged it, so of two members that raise theirs at once, each knows the other's. A slow peer therefore delays raises.

Waiting times ranked differently on each member, since its own was the freshest. Tickets, as in the bakery algorithm, rank equally everywhere.
That was not enough in `LeaseProtocolTest`: each of the first 8 waiters still took the one free slot, and so did
47 members that began to wait together. Free slots now go out in ticket order, and only to acknowledged demand.

| 48 planners, 50 backends, in one process on a busy machine | Computing, ms per 25 ms | Messages received per second | Decoding, ms per second |
|---|---|---|---|
| Every demand changes all the time | 1.4 | 384 of 11 kB | 55 |
| Idle, with unchanged shares not computed again | 0.5 | 48 | 8 |

The worst case is thus a ninth of a core per planner. Reporting no demand below the guarantee saved nothing, and was dropped.
MongoDB's driver has no call that closes idle connections, so leases still do not bound them.

## Shares

A role's share divides the user's slot count, rounded down, and multiplies the turns since its last grant. Exact division would starve
ordinary users wherever a share exceeds the number of slots. Weighting the time since the last grant gave three ordinary users 18% beside a share of 100, not 3%,
because simultaneous grants have no time between them.

## Rules and constants at commit 4f668420

### Order

A statement needs a **slot** of the queue to run. A free slot goes to the user who has the fewest, and within that user to the plan that has the fewest.
One slow query therefore cannot starve the others, even if all arrive through one pool.

A user whose [role](../docs/security.md) has `queue_share: 20` counts as 20 users, in the backends' queues and for the planner's CPU.
Give it to the account of a pool that serves many people. A share has no effect while nobody waits.

| Lane | Statements | How many run at once |
|---|---|---|
| Short | Expected to take under 100 ms | As many as keep the median statement within twice its time at low concurrency |
| Long | All others | An eighth of `max_connections` in the cluster. A planner leaves its last long slot for a user who has none, and runs one hedge beyond its share |

A short statement that is still running after 200 ms takes a free long slot. If there is none, or if
later statements have stopped completing, it is cancelled and its query waits for one, once. Long statements wait until their
`statement_timeout`, but a plan's waiting statements start early if its other statements prove short.
While three quarters of a backend's short statements take over 100 ms, the 200 ms grow to between 2 and 3 s.

A large scan can use further connections for parallel ranges. While short statements are running, all
ranges together get a quarter of `max_connections`. Raise `max_connections` if a backend can run more
long statements at once, and lower it if they slow the short ones down.

A query with several statements for one backend keeps its slot between them. Such queries leave a quarter of the slots free,
and take none while another of their backends has stalled.

### Connections

Planners tell each other their demand, and each leases a fair share of `max_connections`. An idle
planner keeps two connections, or one if the limit is below twice the number of members. A planner
closes idle connections when its lease shrinks, and uses a larger lease only after all reachable planners have acknowledged it.
While long slots are free, planners take them without asking, so simultaneous queries can exceed the eighth.

The lease bounds the statements in progress in every backend. It also bounds the open connections of
PostgreSQL, ClickHouse and Neo4j, apart from health checks, discovery and cancel requests, which do not wait for a
slot, and the connections of an unreachable planner. MongoDB's driver closes idle connections after 60 s, and one lake statement can make several requests at once.

### Overload

A refusal is SQLSTATE 53000. It names the backend, comes before the query has caused any work there, and can
be retried after a short delay. A planner starts to refuse queries for a backend when either backlog lasts:

| Backlog | Sign | Duration |
|---|---|---|
| In the planner | More short statements wait than the lease has slots, one for over 500 ms, and the queue is not draining | 2 s |
| In the client's pool | Three quarters of a user's connections are busy, and they number over four times the planner's lease | 5 s |

It then refuses a query that would wait over 25 ms, or that finds any queue while its pool is that busy. This ends after a second in which
under a tenth were refused. Hundreds of closed-loop clients with one user name look like an exhausted pool.

A query with a long statement is also refused if its user has 32 waiting on that planner, and the lane's delay exceeds 3 s.

### Recovery

A planner **recovers** after its start, after a backend's outage, and after a stall of a client's pool. Cold processes get faster and a backlog
drains, so until 5,000 queries have been answered without a backlog:

- The three durations above are 60 s.
- The short lane may use the whole lease.
- A plan's statements get 3 s instead of 200 ms, until one of them is short.
