# HIST311: refusals took over 5 s on saturated cores

**Found by** a run of all tests beside one busy loop per core.

**Symptom.** In `FaultHistoryTest.historyKeepsEveryPromiseOnTwoCores`, four queries of one planner were not refused within 5 s.

| Cause | Fix |
|---|---|
| A slow health check raised the limit of silence to 4.7 s. On saturated cores most checks are slow, and failing the queries takes another 0.4 s | The limit is 4 s. The next check follows a slow one at once, instead of after 0.5 s |
| A scheduling gap of a second restarted the measurement of the silence, and made the running check count as slow | The gap is subtracted |
| After such a gap, a query with HV00N slept and ran again, although the health checks had confirmed the outage | It runs again only while its backends are available |
| A shared statement counted as a response whenever one of its queries got the CPU | It counts once, when it ends |
| Only a query with a lease on the backend was failed. A cold plan search can take over 5 s, and two such queries were answered after the outage | `OutageMonitor` also fails a query that is being planned, or is between two runs |
| The cluster's timeouts count ticks, and each tick was scheduled 50 ms after the last one began, so late wake-ups added up | Ticks have a fixed rate, and catch up by at most 0.5 s |
| [REV7](REV7-lost-majority-cancels-nothing.md) and [HIST307](HIST307-statement-without-io-hides-an-outage.md) | See there |

The test also pinned itself to CPUs 0 and 1, which other tests use. It now takes two cores of its own group. Its load, timing and limits are unchanged.
The sandbox's proxies now parse their conditions only after a change, and its stand-ins use huge pages, which leaves the planners more of the two cores.

The test's command on two cores of a busy host, with a busy loop on each:

| Version | Longest refusal for the backend, and the majority | Failed checks |
|---|---|---|
| Before | 4.99 s, 4.21 s | None |
| Without the fix for queries in planning | 4.66 s, 4.11 s | Two queries were answered after the outage |
| With it, three runs | 5.74, 5.02 and 5.56 s; up to 4.04 s | In one run: a lake query reached the client's timeout of 60 s, and two checks of P3 |
| Final, two runs | 4.53 and 4.67 s; up to 4.11 s | In one run: the discarded time (KC4) |

A refusal is measured from the start of the fault, so one above 5 s is no violation if its query began later. With the loops in scheduling groups of their own, the test had
half or a third of each core. The planners then needed 90 and 149 s to start, and both runs were abandoned.

With [shared checks of rights](#a-request-per-file-and-query), no check failed in ten runs. The longest refusals were 3.90, 4.35 and 4.43 s beside one busy loop per core,
and 4.46, 4.54, 4.82 and 4.87 s beside two or three. Beside one loop and builds, they were 4.52, 4.69 and 5.26 s; that last one passed only because the check counts from the end of the injection. A full run beside a busy loop per core passed with 5.26 s too.

**Open.** No margin remains, so on two cores a late refusal stays an expected failure. Any other violation fails the test.
A planner needs CPU to refuse. The last refusal followed the detection by up to 1.1 s, for a query in a cold plan search beside two loops per core. A lower limit of silence would report more live backends as unreachable.
Rows that have waited in a buffer count as a response when their consumer takes them, which is an expected failure of `BackendResponseTest`. Backdating them [failed live backends](STR883-streaming-backend-counts-as-unreachable.md).
A query that has read all it needs from the lost backend continues, and the check counts it as late if that takes over 5 s.

**Cost.** An overloaded backend that is silent for 4 to 4.7 s now counts as unreachable ([KC8](KC8-silent-backend-counts-as-unreachable.md)).

**Tests.** `HealthPolicyTest`, `BackendOutageTest`, `TickScheduleTest` and `FaultHistoryTest`. The third and fourth row have no deterministic test.

## From the detection to the client

An instrumented build ran `bench faults` with `partition_backend` on two cores, with a busy loop on each. The detection took 3.2 to 3.9 s from the fault's start, and the cancellation of all queries under 0.1 s.
The last client got its error up to 1.9 s after that, always in the first fault, about a minute after the start. In later faults it took at most 0.5 s.
Thread dumps showed 20 to 40 runnable virtual threads on two carriers, which ran cold code. Each wake-up of a cancelled query waited behind all of them.

**Fix of one wake-up.** A failed query waited for its entry in the query history, and then for a carrier again; a hung disk added 1 s. HV00N and 57P03 now start that write without waiting for it.
The test is `QueryArchiveTest.delaysNoRefusalOfAnOutage`. **Cost:** a crash just after such a refusal can lose its entry ([KC28](KC28-history-lost-in-a-crash.md)).

The first fault of each run, on a busy host:

| Version | Runs | From the detection to the last refusal | From the fault's start |
|---|---|---|---|
| Before | 3 | 1.19, 1.57 and 1.91 s | 4.75, 5.16 and 5.33 s |
| 16 carriers | 1 | 1.08 s | 5.21 s |
| No wait for the history (kept) | 1 | 1.06 s | 4.72 s |
| Both | 1 | 0.39 s | 4.35 s |

These few runs are within each other's noise, except perhaps the last, so the expected failure stays.

**Failed attempt: 16 carriers**, which the kernel preempts. `FaultHistoryTest` on two cores passed with them beside busy loops, but a restarted planner needed 179 s to recover, against 17 to 26 s in other runs.
The running planners' further threads probably took its share of the cores; the host's load average of about 100 may have too. The change was not kept.

## A slow consumer of a frozen backend (open)

With PostgreSQL stopped by SIGSTOP during a scan into a slow expression, that query and a new look-up got HV00N after 7.9 s.

The kernel of a frozen server keeps sending its buffered rows, and a live server behind a slow consumer sends at the same pace. So until both buffers are empty, the planner receives the same bytes from a frozen server
as from a live one that is too busy for its health checks. It can only fail both, which was [STR883](STR883-streaming-backend-counts-as-unreachable.md), or wait.
Reading ahead would tell them apart, but a live stream would then have to be buffered at the backend's pace for as long as its health checks are late, and the size of the remote buffers is unknown.

## A lost majority in `SplitBrainTest`

`servesBesideALoneMemberOfTheEarlierClusterAndCollectsItsRecords` sometimes failed with "node0 reaches 1 of 3 members". It cut off node2 as soon as all three were ready,
but node0 and node1 can each be ready through node2 alone, before they are connected. The refusal is then correct. Delaying that link gave the same message, and none once the test
waits for the remaining majority. One other method had the same race.

## A request per file and query

**Symptom.** A full run beside a busy loop per core, and beside builds, failed `FaultHistoryTest` on two cores with 211 client timeouts. The lake's ledger gains a file per write, and its queries grew from 6 s to over 60 s.
No answer was wrong, no observation lost and no version lower.

**Cause.** Since [FILE70](FILE70-revoked-right-on-one-file.md), a query of copies reads one byte of each S3 file, and since [COPY580](COPY580-rights-checks-delay-other-queries.md) each query sent its own requests.
The checks of file names were not among the 45 most frequent methods of a profile.

**Fix.** `FileRights` lets a request serve every check that began before it. The proof is as exact as before.

CPU time of the planner and the S3 stand-in for a burst of 12 equal queries of 300 files, on two cores; two rounds of ten bursts each:

| Version | Without a write | After a new file |
|---|---|---|
| 95c7bc85, which checks one file | 103 and 88 ms | 225 and 201 ms |
| c60665fa | 1,186 and 1,113 ms | 2,330 and 2,290 ms |
| With the fix | 268 and 247 ms | 617 and 454 ms |

**Cost that remains.** A query that runs alone still sends one request per file. A plan without copies reads each file once per statement, as in 95c7bc85.
Beside three busy loops per core, the slowest query of the ledger took 27 s.

**Tests.** `FileTrackingTest.checkOfARightServesOnlyTheQueriesThatBeganBeforeIt` and `cancelledCheckOfARightAffectsNoOtherQuery`.
