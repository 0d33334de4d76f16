# STR990: time outside every queue was reported as a wait

**Found by.** A full test run beside other clusters and builds, at a load average of about 130 on 32 cores.

**Symptom.** `FaultHistoryTest.historyKeepsEveryPromise` failed "waits at an idle planner" for one of 351 compared queries. It took 146 ms, of which 56 were outside planning, execution and replication.
In the same run, 13 of 48 queries of `Neo4jWriterTest` reached their 20 s timeout on a cold server without the plugin, as in KC3.

**Cause.** The check takes `elapsed_ms - planning_ms - execution_ms - durability_ms` for the time in queues, but the planner timed only the middle of each phase.
The rest held the binding of parameters, the compilation of the plan, the counts before a staged plan, the closing of sessions and every earlier request of a retried query, with all waits for a core during them.
That run's logs were not kept, so which of these took the 56 ms is unknown.

**Fix.** `QueryLifecycle` measures contiguous phases, so the difference is exactly the runs' waits for connections. The check is unchanged.

One client's look-ups at a planner over PostgreSQL, for 25 s beside four busy loops per core; one run each:

| | Queries | Difference above `execution_ms` | Longest difference |
|---|---|---|---|
| Before | 947 | 82 | 38.6 ms |
| After | 936 | 0 | 3.8 ms |

**Cost.** `planning_ms` and `execution_ms` of `shunter.queries` are higher by that time. The models do not use them.
A needless delay outside the queues now counts as planning or execution, so only the twins can show it.
A thread that loses its core while it takes a free connection still reports that time as a wait.

**Test.** `QueryReportTest.attributesAllTimeButWaitsForConnectionsToAPhase`.
