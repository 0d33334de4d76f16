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

A budget of 5 s also failed 106 of 269 reports and 14 look-ups after a restart of the server, which all used to succeed, in up to 22 s.
So the budget is larger for 25 s after a refused connection, and a short read gets one immediate repeat. Treating every read of small tables as
short during that time was tried and removed: on a busy machine it filled the queue.

The budget also cut the documented 30 repeats of a short read, and the run with less pushed. A query counts its short repeats,
leaves the queue when the rest of them needs the rest of its time, and gets them even beyond the 5 s, unless they have run for 4.5 s in all.
Reserving only the fastest run's duration for each left 4 of 1,122 reads at up to 11.7 s, so four times that is reserved. The case then passed
once, and on a busier machine had 12 of 1,030 reads at up to 19 s; cancelled repeats and waits beyond the budget therefore count towards the 4.5 s too.

**Needless failures.** A trace of every repeat in KC3's case showed three more causes of 40001:

- The budget was at first suspended during those 25 s. At their end, 100 of the run's 141 failures came within a second, many after under 5 of the 30 repeats. A query that repeats in that time has 20 s of its own.
- Pipelined responses that were read together seemed to take no time. The read's parts then ran on one connection, in 150 ms instead of 45. A duration is at least the server's own figure.
- A look-up whose first run included a compilation waited in the long queue, and failed without any repeat. Each read gets its first repeat.

**Result and cost.** These are single runs on a shared machine with 32 cores; the load averages are in parentheses. HIST7's case passed (76), with reads of up to 9 s and 205 of 1,089 refused with 40001.
It failed (133) with reads of up to 25 s; the traced waits of that length preceded the repeats. Without the first repeat, 53 look-ups failed there instead of none. KC3's case, which allows no error, still fails: 31 of 8,887 queries (33), 212 of 8,060 (93),
and 161 of 3,788 (120), of which 72 had no response in 40 s. In the traced run of these, many were pushed joins or aggregates that run as one statement of 60 to 120 ms beside commits every 50 ms. Split scans might fit, but a read of up to 150 ms is promised its 30 repeats first.
On 14 CPUs of a machine at a load of about 50, HIST7's case passed once and failed once (10.1 s), and KC3's had 167 and 244 errors. Without the 20 s after a restart it had 222 and 241.
The first 48 concurrent reads after a start took up to 14 s, and later ones 7 s. In 2 of 8 starts on a busy machine, one of the first got 53000 or the timeout of 20 s;
`Neo4jWriterTest` runs them as an expected failure, and then repeats them without that marker.

**Three further causes,** fixed after those runs:

- A shared statement had a budget of its own, and waited for all repeats of an equal predecessor. It charges its queries' budgets, and starts once the predecessor repeats.
- One fast run made a read short, so it repeated for 4.5 s beyond the budget, at 200 to 400 ms each. Beyond the budget, it ends once its latest and its mean run exceed 150 ms.
- KC3's reports differ in a constant, so each needed its own interval, and their repeats kept the server slow. During a backlog, `SmallScans` runs them as bare scans, which share one proven repeat.
  Such a pushed read gives way to the scans before its 30 repeats. The limit of 64 waiting reads is lifted for the 25 s after a refused connection.

With only the first two, KC3's case had 184 and 5 failures on 12 reserved CPUs. With all three, on the same CPUs:

| Case | Passed | Failed runs |
|---|---|---|
| KC3 | 4 of 5 | The fifth had 1 failure in 8,737 queries |
| HIST7 | 4 of 5 | The second had 2 reads of up to 10.12 s, against 10 s |

The code before these fixes passed its only run of KC3 on those CPUs, while the rest of the machine was less busy. On 6 CPUs it had 224 failures, 90 of them without a response in 40 s.
A draft of the first and third fix had 141 there, all with a response. **Both bugs stay open.** Reads that are longer than the writer's pauses still get 40001: 15 to 22% of HIST7's hub reads in the first four runs.

The cost is that up to 50,000 rows move to the planner in place of a pushed result. With 6 clients that aggregate 45,000 nodes beside about 20 randomly timed transfers per second,
114 of 114 queries were answered in 15 s (62 of 68 before), all with a consistent sum.

**Tests.** `MergingTest.chargesTheRepeatsOfASharedStatementToEachQuery` and `startsALongStatementOnceItsPredecessorRepeats`;
`Neo4jSnapshotTest.endsLongRepeatsOfAShortReadBeyondTheTimeBudget` and `sharesOneRepeatBetweenTheScansOfABacklog`. For the earlier fixes:
`Neo4jWriterTest`, `SiteQueueTest.lendsALongSlotDuringTheWait`, and in `Neo4jSnapshotTest` `repeatsAShortReadThirtyTimes*`, `repeatsALongReadOnceBeyondTheTimeBudget` and
`measuresAPipelinedStatementWhoseResponseIsBuffered`. `answersALookUpOnAServerThatIsSlowerThanItsWriter` is an expected failure.

**Superseded** by [the plugin](../neo4j-plugin.md), which also deleted the queue of repeats, its time budget and their tests.
The current tests are `Neo4jPluginTest`, `Neo4jWriterTest` and `Neo4jSnapshotTest`.
