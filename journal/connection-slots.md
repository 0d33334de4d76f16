# Connection slots: deadlock, isolation and overload

Superseded by [site-queue.md](site-queue.md), apart from the argument against deadlock.

## Problem

With 48 planners and 96 connections, a planner has two per backend. A query with several statements
in one backend must keep its connection for the snapshot while it waits for other backends, which is
the textbook deadlock. Reports must not make look-ups queue, and overload must be refused quickly.

## Deadlock

Acquiring every backend's slot up front in name order is safe, but a three-backend look-up would
then hold three slots for its whole duration instead of one at a time. So only sessions with several
statements hold slots, in name order, and they can never take all: a single statement waits for
nothing while it runs, so the reserve always drains.

The first design on paper still deadlocked. Heavy work has its own cap, and heavy holders could fill
that cap while waiting for heavy single statements elsewhere. Heavy holders therefore leave a reserve
within the heavy cap as well. With one or two slots there is no room for a reserve, and a query that
holds any slot takes those backends up front too. A second run after a cap has slots out of order,
so it only tries for more, and otherwise gives up what it has. A test runs 300 random concurrent
plans over three backends at limits of 1, 2, 3 and 8.

## Overload

| Rule | Outcome |
|---|---|
| A bounded queue and a 10 s timeout | Safe, but at twice the capacity every query waits for seconds |
| Refuse all that would wait until the queue drains | Rejected on paper: the queue then grows for another 5 s, and latency oscillates |
| After 5 s above 100 ms, refuse while the oldest waiter is above 100 ms | Lowered the highest rate on stand-ins, see below |
| The same, but start only after 5 s above 500 ms | Chosen |

With the 100 ms onset, `bench peak --find-max-rate` on a quiet machine reached 2,250-2,400 queries/s
with thousands of refusals at the next step, where the version without shedding had passed 2,850 in
two of three runs with a p99 of 445 ms. (Other changes lay between the two versions, so this may not be
the whole cause.) Clients with a fixed pool form a standing queue that does not
grow, and refusing it gains nothing. The final rule was checked only in simulation: at twice the
capacity the backend stays 99.7% busy or more and no wait exceeds 250 ms; bursts of four times the
capacity for a second, and a standing 400 ms queue, cause no refusal.

## What it cannot see

With 96 slots per backend and real engines confined to six cores, a load of about twice the capacity
left the slot queues empty in every sample: the work queued inside the backends and in the driver's
640 connections, and only about 2% of the queries failed. It also starts late, and a refusal at a query's second
backend wastes its first statement.

## Shedding at admission: built, target not shown

`bench overload` counts answers within 1 s during 20 s at twice the sustainable rate, so a 5 s onset
alone loses a quarter. By Little's law, running queries divided by the completion rate predict the
latency wherever the bottleneck is, so admission now refuses on that after 300 ms. A cold node and a
stalled one look the same as an overloaded one by that measure. Hence a node sheds only after 3,000
queries, and never below a count that 640 pooled connections cannot reach. A simulated node keeps
99.5% goodput or more.

On real processes (stand-ins at scale 0.1, three planners, phases of 6-7 s, load average 90-165):

| Version | Sustainable rate | Goodput | Refusals | p99 after / before |
|---|---|---|---|---|
| Floor 1,000, counting execution only | 406 | 0.69 | 450, median 158 ms | 1.9 |
| The same, with a lower limit while shedding | 625 | 0.30 | none | 2.1 |
| Floor 1,400, counting planning and the durable write too | 750 | 0.33 | none | 17 |

The step from 1% to a rate below capacity gave no error in the last two. The guess that their backlog
sat in the durable write was wrong, or at least counting it changed nothing. Thread dumps at
1,500 queries/s showed 50-290 queries inside a planner and most connections idle while clients saw
1.5 s, which points to the starved driver; at 1,800 queries/s both kinds of shedding did fire, but
only after 10 s. These runs cannot settle it.

On an otherwise idle 8-core machine with real engines and one planner, one run each:

| Version | Base rate | Goodput | p99 after / before | Dashboards' p99 beside analysts / alone |
|---|---|---|---|---|
| Without shedding at admission | 500 | 0.76 | 5.7 | 2.5 |
| With it | 400 | 0.85; refusals in a median of 30 ms | 1.2 | 6.7 |

Shedding stays: it gives the recovery, and most of the goodput that was missing to the target. No query was refused beside
the analysts, so shedding does not explain the last column. The base rates differ, and the cause was
not isolated.
