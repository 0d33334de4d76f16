# KC3: refusals and long waits after a restart of Neo4j

**Symptom.** At 300 queries/s, 4 of 8,037 queries failed 9 s after a restart, although no look-up took over 14 s:
`53000 backend "routes" is overloaded: 88 executions of this long statement are waiting, and the limit is max_queued / 16`.

**Cause.** `RefusalRule` took 5 s of completed short statements as proof that the site is warm. After a restart some statements
become fast before others, so the last slow one had most of the queue and was refused.

**Partial fix.** The health check already knows the end of an outage. For 30 s after it, only a wait of 30 s triggers that limit.
Cost: during that time one slow template can fill a client's pool.

**Test.** `SiteRecoveryTest`.

**Still open.** On a saturated machine, queries take over 30 s. Of three runs with the fix, beside builds and at a load average of up to 112 on 32 cores, two failed:

| Run | Failed or over 30 s | 53000 | Longest |
|---|---|---|---|
| 1 | 186 of 5,830 | 0 | 35 s |
| 2 | 429 of 3,295 | 13, all over 20 s after the restart | The client's timeout of 40 s |
| 3 | 0 of 8,512 | 0 | 12 s |

The runs did not alternate with the old code, so they do not isolate the fix's effect on latency.

No deterministic test shows a fault of the queue. In `SimulatedSite`, at 300 queries/s with 1 to 30% of the warm speed for 5 to 35 s after a recovery,
no query took longer than the cold phase, and only the phase of 35 s had refusals. That model has no learned costs, so one hypothesis is untested:
a statement whose cold execution took a second counts as five and yields to smaller ones, so its backlog drains nearly serially.

**Traced in `Neo4jWriterTest` without the plugin.** On a cold server the first aggregates outlast their timeout, so nearly all of the 48 waiting queries start their fallback, a scan of 60,000 nodes.
They then end one after another, about 0.4 s apart on saturated cores. On four cores, the last query took 10.3 s beside a busy loop per core, and reached the timeout of 20 s beside a build and other test classes.
The same queries on the warm server took 2.4 s beside the busy loops.

**Fix of that cause.** No such scan fits between two commits, but each query found that out for itself. A fallback that fails with 40001 now ends the planner's other runs of the same statements, and is not chosen for 2 s.
On four cores beside four busy loops, the cold round took 21.1 s with 19 timeouts in one run without the change, and 10.3 and 7.1 s in two runs with it.
Cost: another run of that fallback might have succeeded; its query returns to the best-known plan. The test is `FallbackConflictTest`. The runs at 300 queries/s were not repeated.

**The refusals** of a backend that stays cold are an expected failure, `SiteRecoveryTest.backendThatWarmsUpSlowlyCausesNoRefusal`. Even during the 30 s, `RefusalRule` refuses a query once over 1,000 wait and its statement has waited for 10 s.
Afterwards [LIM22](LIM22-cold-backlog-gets-refusals.md) applies too. The latency of 30 s has no known cause in the planner, and no test.
