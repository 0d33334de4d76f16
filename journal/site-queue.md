# One queue per site

Its shedding, concurrency limit and lease protocol are superseded by [shedding](shedding.md).

**Problem.** Admission had four mechanisms with 48 constants ([admission.md](admission.md)), and the connection slots
a fifth. They classified sessions, so a pooled connection that had run a report delayed its next look-ups by 4 s. Ten of
thirty concurrent 12 s queries were refused. Two constants encoded a benchmark's 640 connections. Equal shares left each of 22
or more planners one connection.

## Decisions

| Question | Chosen | Rejected, on paper unless a figure is given |
|---|---|---|
| Unit of fairness | User, then plan; fewest slots first | Sessions: a pool mixes them. Virtual time: needs a cost per statement, and equal occupancy gives the same shares |
| Where to refuse | Before a query's first statement, at all its backends | At each statement: wastes the earlier ones |
| Signal of the limit | Whether a statement took twice its kind's median at low concurrency | The minimum as baseline: the ratio is 2 to 3 without load. A mean: one stalled plan would shrink everyone's limit |
| Long slots | A fixed eighth of `max_connections` | An adaptive count: it stops growing only when the backend's workers are full, and long statements cannot be taken back |
| When a statement overruns | After 200 ms, if a later one has completed | Time alone: a paused or cold backend would have every statement cancelled and its connection replaced |
| Leases | Every planner computes the same shares from broadcast reports | Grants by the leader: a round trip per long statement, and none during an election. The price is a limit that concurrent decisions can briefly exceed |

## Simulation

`SiteQueueTest` has a backend of 8 shared cores, with look-ups of 10 ms in 20 plans.

| Version | Finding |
|---|---|
| Shedding after 4 s of delay | Goodput at twice the capacity was 88% of the capacity: the backlog of 4 s is answered late, which costs the time twice. Now 3 s, and no shedding while the queue drains, so that a burst is still not refused |
| Refuse if any idle plan has waited 25 ms | Beside one plan that offers 2.5 times the capacity, over 1% of the look-ups were refused |
| The same, only behind a full rotation of slots | Still 155 of about 5,300, and a p99 of 102 ms for the rest. My guess that the estimate was too eager was wrong: the look-ups really waited, because the slow plan took every free slot |
| A plan's own slots count twice against the limit | Passes: it takes half at most, and the others start at once |
| Refuse a user's 33rd waiting long statement | Refused a harmless burst of 300 queries. The lane must now also be delayed by 3 s |
| Demand for connections without the long lane's waiters | With 48 planners, one of 20 long statements ran instead of 7, since the planner never asked for a second connection |

## When everything is slow

After a planner's restart on a machine short of CPU, look-ups waited up to 60 s while most slots were unused, and almost none
was refused. The probable cause is that they were predicted long or overran the quantum, and filled the long lane. Two rules
followed, so far checked only in `SiteQueueTest`: the quantum stretches while the lower quartile of short statements exceeds 100 ms,
and each long statement that ends within 3 times that quartile lets two more start beyond the lease. With a threshold of 50 ms, or with
any statement under 200 ms counting, look-ups beside a saturating plan had a p99 of 129 ms or more. [one-race.md](one-race.md) has the
changes for stalled operators.

## On real engines

One run of `bench overload --engines real` at 1bad7f8c on 32 cores, cut off after 400 s, during the overload phase.

| Phase at 1,200 queries/s | Errors | p99, ms | Over the dashboards alone |
|---|---|---|---|
| Step from an idle cluster | 0 | 390 | |
| Dashboards alone | 0 | 34 | |
| Beside analysts | 0 | 106 | 3.1 |
| Beside analysts in a shared pool | 0 | 218 | 6.4 |

The target is 1.5. The queue bounds slots, not the CPU that all engines share on this machine; that is the probable cause. The rate search
that followed passed only 1,800 queries/s, well below that of `bench peak`, and three of its four failing steps had a p99 of infinity through errors.
