# STR990: a wait at an idle planner on an overloaded machine (open)

**Found by.** A full test run beside other clusters and builds, at a load average of about 130 on 32 cores.

**Symptom.** `FaultHistoryTest.historyKeepsEveryPromise` failed "waits at an idle planner" for one of 351 compared queries. It took 146 ms, of which 56 were outside planning, execution and replication.
In the same run, 13 of 48 queries of `Neo4jWriterTest` reached their 20 s timeout on a cold server without the plugin, as in KC3. Both tests passed beside one busy loop per core.

**Cause.** Not traced. The check counts all unattributed time as a queue's, so it includes a thread's wait for a core between a query's phases.

**Test.** None shows it reliably. Neither test tolerates its failure.
