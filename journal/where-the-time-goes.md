# Where the time of the main job goes

The dispatch mix at full size, with the command of [performance.md](../docs/performance.md): 23,894 queries that arrive within 20 s, after 45 s of warm-up, beside the writers.
No virtual machines were available, so this is **one machine of 32 cores** with three planners, the five engines and the driver. The commit is `a0b53600`. Cells give the median and the range of three runs.

| Question | Measure | Result |
|---|---|---|
| How long | The job's CPU time, divided by 32 cores | 17.0 s (16.7 to 19.3) of the 20 s |
| The limit | The same for one PostgreSQL with all the data | 2.7 s, so Shunter needs 6.4 times as much |
| A typical request | p50 at the client | 97 ms (67 to 1,529); that PostgreSQL: 1.7 |
| The slowest 1% | p99 at the client | 3,530 ms (2,323 to 7,964); that PostgreSQL: 44 |
| Computing | Cores in user mode | 71% (71 to 76) |
| Sending, at most | Cores in the kernel and in interrupts | 16% (15 to 16), for 96 MB/s (79 to 119) on loopback |
| Disk | Cores idle with I/O pending | 0.2% (0.1 to 0.3), for 14 MB/s written and none read |
| Waiting | Idle cores | 13% (9 to 13) |
| | Time in which some thread waited for a core | 67% (61 to 69) |
| The fastest 90%, in a planner | Mean | 113 ms (86 to 188) |
| | Planning | 0.4 ms (0.3 to 0.5) |
| | Execution, with statements, barriers and waits for a core | 93 ms (69 to 146) |
| | Waiting for a majority | 8.5 ms (7.0 to 10.9) |
| | The rest, which is mostly queues | 11 ms (10 to 31) |
| The slowest 1%, in a planner | Mean | 5,463 ms (2,997 to 7,960) |
| | Execution | 939 ms (813 to 1,753) |
| | Waiting for a majority | 8 ms (8 to 10) |
| | The rest, which is mostly queues | 3,703 ms (2,050 to 7,137) |
| Waiting for what, per query | ClickHouse's queue | 93 ms (80 to 323) |
| | MongoDB's queue | 20 ms (7 to 35) |
| | The other three queues | 1.2 ms (0.8 to 2.4) |
| Whose CPU, per query | Planners; ClickHouse; MongoDB | 7.5; 6.5; 5.2 ms |
| | S3; PostgreSQL; Neo4j | 1.9; 1.2; 0.8 ms |

**Why the slowest were slowest: they waited for others.** At least 97% of them sent a statement, at least 83% read ClickHouse, and 68 to 90% of their time was outside execution.
At most 8% ran again, and at most 4% used a fallback. No fault was injected. No planner was always slower: the one with the most such queries had 47 to 64% of them, and was not the same in all runs.

The 43 to 47% of queries that sent no statement still took 92 ms (69 to 132), against 7.5 ms of planner CPU for an average query. They wait for barriers and for cores; nothing records those two apart.
The machine is thus busy, not badly coordinated. [COPY660](bugs/COPY660-dispatch-mix-is-slower.md) compares it with the last release.

## How it was counted

- The arrivals fix the job's duration, so the limit is one of work: 23,894 queries times 3.59 ms, divided by 32. That is one run of `--target postgresql --warm-up 10` on the same machine, with the same writes.
  It is the least that was measured, not a proven bound: that server has more indexes, no `fsync`, and nothing to federate.
- The machine's shares are differences of `/proc/stat`, `/proc/pressure/cpu`, `/proc/net/dev` and `/proc/diskstats`. Kernel time includes page faults and scheduling, so it only bounds sending.
- A query's parts are `planning_ms`, `execution_ms`, `durability_ms` and the rest of `elapsed_ms` in each planner's `shunter.local_queries`. They omit the wait in the driver's pool.
  The queues are `shunter_backend_queue_duration_seconds`. Both cover the last 20 s in which queries started, which under a backlog are a few seconds later than the arrivals.
- The job has single requests and no phases, so there are no finishing times per machine.
