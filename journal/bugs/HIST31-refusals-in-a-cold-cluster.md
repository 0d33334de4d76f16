# HIST31: a new cluster refused queries, and left some without a response

**Found by** `bench faults` with the command of [the results](../earlier-promise-results.md), once its check required a fault for 53000.

**Symptom.** In the warm-up, without a fault, 1,043 to 4,978 queries got 53000 in four of five runs. In about half of all runs, those of 98c91eca
included, up to 13 queries got no response within 60 s.

**Causes.** The warm-up brings the machine close to its capacity, so a backlog can last until the JVMs have compiled their code.

- A recovery, in which a backlog may last 60 s, ended after 5,000 queries, whether or not its backlog had drained. 98c91eca did not count
  queries while a pool was exhausted; the fix of KC9 had removed that. The refusals began at the 5,000th query of each planner.
- The last long slot is kept for a user who has none, and slots beyond the lease counted as the user's. So a plan whose statements kept proving short,
  or a series of Neo4j repeats, kept that user's other long statements waiting until the load ended, while their planner's lease was idle.

**Fix.** A backlog restarts the count of a recovery that is in progress ([for a minute](HIST41-endless-recovery.md)). Only slots within the lease count as a client's.
One run afterwards, with such a backlog, had no 53000, and its slowest query took 22 s.

**Cost.** A planner that is overloaded from its start refuses a query only after a wait of 10 s, or a backlog of 60 s.

**Open, with [LIM22](LIM22-cold-backlog-gets-refusals.md) and [LIM23](LIM23-cold-cluster-discards-its-loads.md).** The fault run of e9f9935c had 718 errors 53000 outside all faults, beginning in the warm-up. That queue has been replaced, so a new cluster was traced again:
`bench peak --engines real --scale 1 --mix dispatch --seed 61 --warm-up 0 --duration 70` on 32 cores, alternating a build shortly before `a0b53600` with `95c7bc85`.

| Three runs each | That build | `95c7bc85` |
|---|---|---|
| Errors 53000 | 0, 0, 30 | 0, 0, 0 |
| Median latency in seconds 25 to 30, s | 14.7, 16.4, 14.5 | 13.8, 14.5, 13.4 |
| In seconds 65 to 70 | 19.1, 30.4, 18.5 | 9.6, 6.4, 7.4 |
| CPU per query, ms | 29.3, 35.2, 28.7 | 25.4, 24.5, 25.4 |

- **Latency.** The rate allows 26.7 ms of CPU per query. A cold cluster needs about twice that: its backlog grows by half a second each second for 30 s. Afterwards about 90% of the cores are busy,
  so the release drains it slowly, and the present build hardly at all ([COPY660](COPY660-dispatch-mix-is-slower.md)). The slowest queries wait in the queues of ClickHouse and MongoDB.
- **Refusals.** All came from `TemplateAdmission`: queries in those queues make their templates look slow. Its exemption ends 30 s after the planner's start, whenever the load begins.
  A longer one was rejected, since a really slow template would be unlimited for as long after each restart. The rule for several templates, which refused at least 12 of the 30, has since been narrowed; that was not measured.
- **Tried:** on 4 cores, loads of copies often ended at their timeout of 5 s. With 30 s, one of three runs still collapsed, and none of three without the change did, so it was not kept.
- **Load that creates load:** loads of ranges each hashed a mutated ClickHouse part, which [is fixed](COPY660-dispatch-mix-is-slower.md#statements-by-kind); a cold cluster was not measured afterwards.
  A load that reaches its timeout still discards all its rows, after up to 60 s of a backend's time.
- **Seen once each on 4 overloaded cores, and not traced:** a first plan that joined all shipments ran for 56 s without a fallback, and a scan of the lake got 40001 after 46 s of repeats.

`ColdPoolAdmissionTest` is the expected failure for the refusals. The latency has no test, since it depends on the machine.

**Tests.** `SiteQueueTest.recoveryLastsUntilItsBacklogHasDrained`, `ownSlotsBeyondTheLeaseDoNotStarveALongStatement` and
`flowThatProvesShortDoesNotStarveTheLongStatementsOfItsUser`.
