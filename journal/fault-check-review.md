# A second reading of the fault check

## Problem

[Three rules](overlapping-faults.md#corrections-to-the-checks) had been relaxed after they fired, without a review. Copies of
ClickHouse ranges, more sharing and created views were new, and the runs on separate machines had used stand-ins only.

## The rules

| Rule | Verdict |
|---|---|
| A client of a planner without power may wait beyond 5 s | Kept: no process could refuse it |
| Time without a majority is no training lag | Kept, but an outage and its intersections were each subtracted. Now their union is |
| 53000 around a lost majority, even if an unrelated backend has failed | Narrowed to the time after the repair, when clients send their backlog |
| 53000 without any fault | Kept, since overload is a documented error. The report now counts errors outside faults |
| P3 excuses a delay that other templates share | Kept: the promise compares under the same load |
| P3 passes a plan that cannot be replayed | Narrowed: median client times decide for a plan that recurs above the bound without load |
| P3 excuses single runs of up to 300 ms as noise | Kept, and weaker than the promise. The report counts them |

## The workload

Every ledger query had several fragments, and sharing and ClickHouse's copies serve only a query's single fragment. So no ledger
read could reach them. Bursts of six equal single reads now ask for the newest entry, a range around it, or the sums.
The counters of copies and shared statements rise during a run, but do not tell ledger reads from others.
Also new are six templates, the sandbox's writers, and a view that is replaced every 5 s.

## Every run

All used real engines and the [earlier schedules](overlapping-faults.md#schedules), or parts of them. None lost an observation
or lowered a version. The only wrong answers were four from `upper` in the upgrades, where 0.1.0 is ASCII-only.

| Seed | Setup, queries/s | P3 violations | Other findings |
|---|---|---|---|
| 8133-8135, 8137-8139 | One saturated 8-core VM each, 300 | 7 to 281 of 24,000 to 47,000; 8138 was not read | Up to 182 client timeouts, 96 late refusals and 1,780 unexplained 53000 per run. Recovery of Neo4j took up to 104 s |
| 8136 | Upgrade, 200 | 1 of 9,981 | None |
| 8140 | 32 shared cores, 600, after Neo4j's [waiters lent their slots](neo4j-repeat-queue.md) | 74 of 59,569, 30 by the plan | One late refusal. A diagnostic policy needed 56 s for a new lateral query, whose range was then bounded |
| 8201 | 9 VMs, 1,200 | Aborted | The lake refused all planners after the clock jump |
| 8202 | The same, with jumps of 10 minutes | Aborted | The schedule injected a fault while the run still waited for the previous group's clients |
| 8203 | 9 VMs, 1,200 | 118 of 236,330 | 93 client timeouts in the warm-up. 10 torn reads, which were the writer's error |
| 8141 | 32 cores, 1,200 | Stopped, to free the machine | |
| 8301 | Upgrade, 200, `4f668420` | 0 of 8,564 | None |
| 8302 | 9 VMs, 1,200, the same server | 353 of 273,273 | 69 client timeouts and 8,467 refusals with 53000 in the warm-up |
| 8303 | 32 cores, 1,200, the same server | 40 of 195,797 | 8 unexplained 53000. They ended 18 s after the recovery from `kill_all_empty_disk+partition_backend`, probably in its backlog |

## Bugs

- **ClickHouse's copies served stale rows indefinitely.** Found by reading, since the ledgers only insert. After `TRUNCATE`, `DETACH`
  and `ATTACH`, a new part has an old one's name. A pending `CLEAR COLUMN`, or `DROP` and `ADD COLUMN`, changes the rows but neither parts nor
  definition. After `5ac9bd50`, eleven such sequences agree with the engine.
- **A clock that was hours off lost the lake,** with `RequestTimeTooSkewed`. Runs on stand-ins had not shown it. Fixed in `c928ec69`.
- **The check's writer** recorded one commit for both ledgers of a remote Neo4j, but its session committed each table separately. The ten reads
  showed exactly that intermediate state. The rule is unchanged; remote engines now get the transactions of local ones.
- **Open: a cold Neo4j under writes.** Queries wait for over 60 s without a refusal, even if Neo4j has its own machine. By reading, the 30 s limit
  on repeats applies to each proof, not to the query, and long repeats run one at a time.
- **Open:** one query of 164 got HV00N for a frozen MongoDB after 8 s instead of 5. By reading, the wait for an index check ignores cancellation.
- **Open:** on a full disk, Ratis logs a failed snapshot about five times a second.
