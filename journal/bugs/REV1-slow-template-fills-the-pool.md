# REV1, HIST60, LIM1: one slow template took the others of its pool down

**Found by** `bench overload`, and traced by a review of the design.

**Symptom.** A template of 2 s raised the p99 of its pool's other queries over 100 times. It filled the pool's connections, so the others waited in the client.

**Cause.** Nothing limited a template's unfinished queries. One limit counted the waiters of one statement at one backend, and another one plan's executions on the CPU.
They began at 63 and 32, after 5 s, and each plan had its own. A query that had started a statement was exempt, and so was every fallback.

**Fix.** `TemplateAdmission` counts whole queries by user and template, and replaces both limits. [The manual](../../docs/load.md#overload) has the rule.

- The limit follows the user's connections: a slow template may have half of the pool. [STR641](STR641-slow-template-rule-refuses-dashboards.md) narrowed the rule.
- A query is refused only if its connection last ran another, much faster template. A pool with one template therefore needs no exception.
- That alone refused a closed loop of 40 connections with mixed templates, on a busy machine. A pool now counts as one only if it has recently had idle connections under load, or grows.
- The first version called a template slow once 16 queries were a second old. At its limit of 16 that was the newest one, so it refilled a simulated pool of 32. Eight suffice now.

One planner and PostgreSQL on three shared cores, with a pool of 64 and 150 look-ups a second for 25 s. Each cell is one run, and no look-up failed.

| Look-ups' p99 | Before | After |
|---|---|---|
| Alone, from a cold start | 73 ms | 225 ms |
| Beside 5 queries a second of a view of 2 s | 11.4 s, and 972 queries were never sent | 23 ms; 61 slow queries refused |
| Beside 6 quadratic joins a second | 14.7 s, and 1,458 were never sent | 70 ms; over 100 refused |

A pool with only the slow template had no refusal in either version.

**Cost.** A closed loop whose user also has many idle connections looks like a pool, so its slow template can be refused. Connections that run only the slow template
are limited only by `max_queued` and the role.

## Several slow templates

Four views of 2 s filled a pool together, since none had half of it. Their long statements now count together (`SiteQueue.countLongStatements`).

The sum of all templates' old queries is no evidence, because a backlog or a pause of a backend makes all of them old. So only statements that the queue itself sizes as long count,
and only at a backend that keeps completing short ones. The connection must also have run eight short queries in a row, even during a backlog.
Without that condition, one of three cold clusters that were stepped to 1,200 queries/s refused 13 queries by this rule, and 17 by that for one template.

One planner and PostgreSQL on two cores, with a pool of 64, 100 look-ups and 10 slow queries a second for 24 s. Each column is one run.

| | Before | After |
|---|---|---|
| Look-ups' p99 in the last 12 s | 11.3 s, and 1,080 were never sent | 11 ms |
| Slow queries refused | 0 | 107 |
| Queries refused around pauses of the lake of 2.5 and 3 s | Not run | 0 of 1,865 |

## Open

Three cases send the same messages as a workload that must be served, so a rule can only exchange one failure for the other:

| Unprotected | Looks like |
|---|---|
| A pool of up to 16 connections, or one that is full from its start | As many clients with their own connections ([STR641](STR641-slow-template-rule-refuses-dashboards.md)) |
| The first 30 s after a start or an outage | A cold backend, whose first statements are long too |
| Several slow templates on a backend without short statements | A pause of that backend |

The 30 s count from the planner's start, so a cold backlog that begins later or lasts longer can get refusals. Exempting it for its two minutes would leave a slow template unlimited for as long.
A template that saturates its pool at under a second is not protected either.
Admitted long queries still compete for the cores of a machine that all engines share. Nothing was measured at 1,200 queries/s.

**Tests.** `TemplateAdmissionTest`, `SlowTemplateTest`, and `SiteQueueTest.slowTemplateLeavesItsPoolToTheOthers`, `severalSlowTemplatesLeaveTheirPoolToTheOthers` and `repeatedPausesCauseNoRefusal`.
The small pool and the start are expected failures of `SiteQueueTest`.
