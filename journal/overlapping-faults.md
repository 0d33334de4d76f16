# Overlapping faults, two tables and upgrades

Partly superseded by [fault-check-review](fault-check-review.md).

## Problem

`bench faults` injected one fault at a time, wrote one table per backend, and kept clocks and release
fixed. It could not see a majority that two faults remove together, or a state torn between tables.

## Design

| Question | Rejected | Chosen |
|---|---|---|
| The effect of overlapping faults | One fault over their whole span, which excuses too much | Each keeps its own times, and each intersection is a further outage |
| States of two tables | A rule such as "the counts differ by at most 1" | The writer records the state after each commit. An answer must equal one that could be current during the query |
| Writes from another machine | The ledger server | The sandbox's write sessions |
| Upgrades | An option that names an old release | The old release creates the sandbox, and `restart_planner` starts the new one |

## Schedules

Real engines, 8 s per fault: `kill_minority+kill_backend`, `pause_minority+old_disk`,
`full_disk+kill_minority`, `empty_disk+pause_minority+pause_backend`, `partition_backend+kill_backend`,
`corrupt_disk+stop_backend`, `kill_all_empty_disk+partition_backend`, `pause_majority+kill_minority`.

Upgrade: `restart_planner`, `restart_planner+pause_backend`, `restart_planner`, `kill_all`.

Stand-ins on VMs, 5 planners. Two clocks jump 2 days ahead and three 3 hours back, until the last restart. Then:

1. Two planners cannot send to the others, and a third is paused.
2. Two cannot receive, and the warehouse loses power.
3. One has a full file system, and two lose power and return with an old and an empty disk.
4. Two are partitioned, and one of the other three loses power and returns with an old disk.
5. Two backends are partitioned, and all planners lose power. One returns empty, and one old.

## Every run

No run lost an observation or lowered a version.

| Seed | Setup, queries/s | Wrong answers | P3 violations | Other findings |
|---|---|---|---|---|
| 7101 | Real, 300, load average 150-320 | 0 of 133,992 | 740 of 87,902 | 507 errors broke P5's rules. After restarts goodput fell to 50-150/s for over a minute, with 16,368 pool timeouts and only 127 refusals. 6 false HV00N |
| 7201 | VMs, 1,200 | 0 of 213,362 | Replay abandoned | 145,014 refusals, because two backends shared a saturated VM. 645 late observations and 25 long waits; see the corrections |
| 7102 | Upgrade, 150 | 1,293 of 28,503 | 386 of 20,945 | The upgrade step `timestamp_columns` was omitted, so a column became `timestamptz`; that and 0.1.0's `upper` explain the ten printed. 0.1.0 also tore one read of two lake tables |
| 7202 | VMs, 1,200, shorter schedule | 0 of 172,097 | 2 of 158,502 | Ledger results void: an aborted run had written to them. Such a sandbox is now refused. 12,463 refusals of a backlog |
| 7103 | Real, 600, four groups | 0 of 96,198 | 365 of 73,577 | No collapse after restarts, with a changed queue and a quieter machine. Waits of 26 s for a cold Neo4j |
| 7104 | Upgrade, 150 | 0 of 17,010 | 0 of 5,950 | None |
| 7203 | VMs, 1,200 | 0 of 244,735 | 216 of 218,163 | 633 refusals after a full disk. One ledger write failed on a connection from before a power loss |
| 7105 | Real, 1,200, load average 150, `c34ac5a7` | 0 of 366,833 | 14,770 of 273,056 | 278 refusals with 53000 of queries that did not read the failed backend |
| 7204 | VMs, 1,200 | 0 of 205,975 | 38 of 169,282 | 108 refusals after a full disk |
| 7106 | Upgrade, 600 | 4 of 77,925, from 0.1.0's `upper` | 119 of 26,577 | None |
| 7204 | VMs, 1,200, pair 3 only, `1bad7f8c` | 0 of 181,416 | Not replayed | None |

## Bugs

- **A paused planner blamed MongoDB.** All six queries began before the pause and failed at its end.
  Retrying every HV00N would have changed what a cut connection reports, so only a request that spans a pause is repeated.
- **A full disk failed a planner up to a minute after its repair.** The batch log kept a failed background
  allocation and threw it at the next segment. `prlimit` never showed this, since it fails writes to allocated files too.
- **Open:** after a clock jump, `sandbox down` does not recognize its processes, whose identity includes their start time.
- **Open:** P3. Why classes keep plans that replay 3 times slower was not examined. The replay is idle and
  warm, so it may favour plans that were slower under the load of that moment.

## Corrections to the checks

The first three relax a rule where faults overlap.

- A client of a planner that lost power waits for its own timeout. That is no late refusal of a concurrent backend fault.
- A full disk and two dead planners of five leave no majority, so that time is no training lag.
- The backlog after a lost majority may be refused with 53000, even if a backend has also failed.
- [The 3x check](slowdown-check.md) excused 335 ms in a 10 ms class as noise at any frequency, which its
  predecessor did not. Five such runs of one plan in 10 s now cause a replay.

About a fifth of the replays name a plan that is no longer a candidate, and pass. Planners of 0.1.0 lack
`shunter.local_queries`, so an upgrade run warns and has no plans for their queries.
