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

Four views of 2 s fill a pool together, since none has half of it. An attempt counted the long statements of all templates together, at backends that kept completing short ones.
With a pool of 64, 100 look-ups and 10 slow queries a second, it lowered the look-ups' p99 from 11.3 s to 11 ms in one run.
It was undone, because it [refused ordinary reports](STR881-sum-of-slow-templates-refuses-reports.md).

## Open

Four cases send the same messages as a workload that must be served, so a rule can only exchange one failure for the other:

| Unprotected | Looks like |
|---|---|
| A pool of up to 16 connections, or one that is full from its start | As many clients with their own connections ([STR641](STR641-slow-template-rule-refuses-dashboards.md)) |
| The first 30 s after a start or an outage | A cold backend, whose first statements are long too |
| Several slow templates, none of which has half of the pool | Clients with their own connections that run different reports, or a pause of the backend |
| A pool whose user has more connections elsewhere to that planner | One large pool with idle connections |

The 30 s count from the planner's start, so a cold backlog that begins later or lasts longer can get refusals. Exempting it for its two minutes would leave a slow template unlimited for as long.
A template that saturates its pool at under a second is not protected either.
Admitted long queries still compete for the cores of a machine that all engines share. Nothing was measured at 1,200 queries/s.

**Tests.** `TemplateAdmissionTest`, `SlowTemplateTest`, and `SiteQueueTest.slowTemplateLeavesItsPoolToTheOthers` and `repeatedPausesCauseNoRefusal`.
The small pool, the start and several templates are expected failures of `SiteQueueTest`, and the second pool is one of `TemplateAdmissionTest`.

**At 1,200 queries/s.** [Three alternating runs](../../docs/performance-cluster.md#overload-and-restarts) of `79cc9b44` and `95c7bc85` with 9 planners show no gain from this rule. It refused 66, 12 and 0 of the template's 635 queries,
and the others' median was 21, 22 and 44 s. In the third run 1,682 of them failed in the client, for want of a connection or a response within 60 s. The cause was not traced.
The others' p99 was already 5.5 to 8.5 s without the template, so the machine was close to saturation.
