# Results of the fault runs before 95c7bc85

[The manual](../docs/promises.md#results) has the present results.

One run each, on real engines at scale 0.1, from an empty model. They predate the present queue, fallbacks and copies. **P1, P2 and P4 hold in these runs. P3 does not, and P5's rules reject some errors.**

```sh
bin/shunter bench faults --engines real --scale 0.1 --seed 8303 --write-interval 250 \
  --lake-write-interval 5000 --write-all-tables --replace-view --faults ...
```

| | One 32-core machine | Nine 8-core VMs | Upgrade from 0.1.0, one 8-core VM |
|---|---|---|---|
| Commit | `e9f9935c` | `4f668420` | `4f668420` |
| Planners, queries/s, written tables | 3, 1,200, all | 5, 1,200, all | 3, 200, ledgers |
| [Faults](overlapping-faults.md#schedules) | 17, in 8 groups | Clock jumps, and 10 in pairs | 3 upgrades, a paused backend, `kill_all` |
| P1: wrong answers | 0 of 261,445 | 0 of 339,554 | 1 of 31,510, from `upper` in 0.1.0 |
| P1: torn or stale ledger reads | 0 of 42,093 | 0 of 53,690 | 0 of 5,225 |
| P2: lost or late observations | 0 of 303,532 | 0 of 393,242 | 0 of 36,734 |
| P2: longest time from answer to model | 5.9 s | 5.0 s | 3.6 s |
| Runs above 3 times their median | **14,630 of 186,353** | **353 of 273,273** | 0 of 8,564 |
| Further such runs that load or noise explains | 27,430 | 21,995 | 1,830 |
| P4: lower versions, or two checksums | 0 | 0 | 0 |
| P5: errors that no fault explains | **718** | **69** | 0 |
| Stale or lost views | 0 of 10,517 | 0 of 31,440 | 0 of 681 |
| Refusals with 53000 and with 40001 | 718 and 71 | 9,182 and 82 | 0 and 1 |
| Longest time from a repair to recovery | 17 s | 17 s | 29 s |

The checks of `4f668420` were milder: they accepted
delays that all queries shared without a fault, and more errors 53000.

**P3.** These runs predate the check of the three assertions. In the first, 14,254 violations are waits in a queue or for a second plan, and 376 are slower plans.

**P5.** The 718 are errors 53000 outside all faults, beginning in the warm-up. A run of `21b8a52c` had 303 [just after a planner's return](bugs/HIST53-refusals-after-a-lost-majority.md) instead.
The 69 are queries of a cold Neo4j server beside writers that got no response within the client's 60 s.

## An independent record

A separate checker, which is not in this repository, recorded the clients of commits `9cab4723` and `86219e1c` over PostgreSQL and a local lake. Four runs of five planners overlapped
full disks, replaced members, restored backups, one-way partitions, kills and pauses. Two runs were rolling upgrades from `98c91eca`. It did not check P3.

| | Faults | Upgrades |
|---|---|---|
| P1: wrong answers | 0 of 221,824 | 0 of 50,095 |
| P2: lost observations, apart from those that a restore discards | 0 of 218,538 | 0 of 50,093 |
| P2: polls with an observation that was untrained after 30 s | **55 of 4,379** | 0 of 1,042 |
| P4: lower versions | 0 of 317,545 | 0 of 72,754 |
| Stale or torn reads of views | **1 of 66,029** | 0 of 15,475 |

The 55 polls are one stall of 45 s. Its cause is unknown, since the logs were not kept. Random link faults produced similar stalls from [two causes](cluster-relay.md), which are fixed. The torn read is [CORE53](bugs/CORE53-catalog-functions-read-several-catalogs.md), which is fixed.

[A later record](promise-check.md#an-independent-record-with-accounts-and-link-faults), from commit `34aecc08` on, had no wrong answer in 51,806, and no lost observation in 88,082.
While `force-recover` had split its cluster beside running members, it had **6,422 lower versions**, and an observation stayed untrained for **60 s**. Outside the splits, none of 72,311 versions was lower.

On commit `e9f9935c`, three rolling upgrades from `98c91eca` under load (37,679 statements) lost no view or observation, and gave no lower version or wrong answer.
Of the testers' 172 scripts for the bugs of `98c91eca`, 169 passed in one run. KC1 (100 of 7,973 queries took over 1 s) and KC3 (59 of 7,907 failed) did not, and ADM2's script fails in its setup.
