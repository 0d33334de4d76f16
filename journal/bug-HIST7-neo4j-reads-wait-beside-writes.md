# HIST7, KC3 = KA20: reads of Neo4j wait for a minute beside a writer

**Found by** independent testing of backends under load (HIST7), and the fault runs on a cold server (KC3).

**Symptom.** Beside 20 commits/s, 218 of 1,107 reads of a hub's stops had no response in 40 s, and 5 got 40001.

**Causes.** A read that is longer than the interval between commits can never be proven, and four things kept it alive:

- Each proof had 30 s of its own, so each retry and hedge started again.
- A repeat that waited in `RepeatQueue` kept its long slot, and one in the short lane was cancelled and requeued.
- The first two repeats ran at once in the query's slot, whatever their chance. They filled the long lane and the server's CPU.
- After the incumbent had failed, its hedge, often a scan of the whole table, ran without a limit.

**Fix.** `RepeatTimeBudget` gives a query 5 s for waits and short repeats, across its retries and hedges. Long repeats stay
bounded by their number. A waiting repeat leaves the long lane's lease. A read that is longer than the median interval between
commits queues from its first repeat on. The queue serves whoever will have used the least time. The snapshot proof is unchanged.

**Failed attempt.** The budget and the released slots alone left reads of 31 and 38 s, on a busy machine. Thread dumps showed them waiting for long slots
that immediate repeats held.

**Result and cost.** In the first case no read took over 8.2 s, and 141 of 760 got 40001. On a cold server that is also short of CPU, reports that
used to succeed after 22 s get 40001 after 5 s: 230 of 281 in the 30 s after a restart, at a load average of 130 on 32 cores.

**Tests.** `Neo4jWriterTest`, `SiteQueueTest.lendsALongSlotDuringTheWait`.
