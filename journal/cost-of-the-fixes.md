# What the correctness fixes cost against 95c7bc85

The dispatch mix ran at 1,200 queries/s on real engines with writers, on a 32-core machine with no other work, but a shared host. The two commits alternated.
[performance.md](../docs/performance.md) has the command. `af6c27dc` has the fixes of copies, barriers, pushdown, admission, rights and most of the lake, but not those of the cluster.

| Run | Commit | p50, ms | p99 | Rows read per query | CPU per query, ms | Of that, MongoDB | ClickHouse | Planners | 53000 in the warm-up | Undecided answers | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 95c7bc85 | 95 | 2,435 | 1,084 | 22.1 | 6.9 | 3.2 | 7.9 | 0 | 264 | 112 |
| 2 | af6c27dc | 106 | 4,721 | 1,860 | 23.3 | 5.6 | 5.2 | 8.2 | 49 | 465 | 32 |
| 3 | 95c7bc85 | 30 | 597 | 172 | 16.6 | 2.6 | 3.9 | 6.8 | 0 | 42 | 31 |
| 4 | af6c27dc | 162 | 5,108 | 1,665 | 24.8 | 6.6 | 5.1 | 8.5 | 62 | 560 | 99 |
| 5 | 95c7bc85 | 31 | 784 | 201 | 17.5 | 3.1 | 3.7 | 6.9 | 0 | 115 | 22 |
| 6 | af6c27dc | 122 | 2,518 | 757 | 23.3 | 5.7 | 4.4 | 8.9 | 0 | 283 | 77 |

No measured query failed, and none of about 65,000 checked answers per run was wrong.

Every run of the fixed build resembles the slow first run of the release: queries read more rows from the backends, so fewer are served from copies after 45 s of warm-up.
The fixes were not measured one by one. The refusals come from the admission by template, and are a [known issue](../docs/known-issues.md).

## Later commits

The same command and kind of machine. Three alternating runs of `23dba7c7` had p50 61 ms (53 to 149), p99 1,750 (1,639 to 2,509), 21.7 ms of CPU per query (21.2 to 22.7) and no refusal.
Beside it, `95c7bc85` had 33 (27 to 59), 529 (423 to 979) and 17.8 (15.1 to 23.1), and one refusal in a warm-up.

`a0b53600` has further fixes in all areas, among them [pieces by SHA-256](bugs/COPY660-dispatch-mix-is-slower.md). It is no faster than `23dba7c7`, and may be slower; those two never alternated.

| Run | Commit | p50, ms | p99 | Rows read per query | CPU per query, ms | Of that, MongoDB | ClickHouse | S3 | Planners | Errors in the warm-up | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 95c7bc85 | 33 | 811 | 208 | 17.9 | 3.8 | 3.8 | 1.2 | 7.0 | 0 | 55 |
| 2 | a0b53600 | 97 | 3,530 | 1,846 | 22.8 | 5.2 | 6.5 | 1.8 | 7.4 | 3 | 95 |
| 3 | 95c7bc85 | 57 | 2,438 | 881 | 23.2 | 8.5 | 3.4 | 1.0 | 7.4 | 355 | 29 |
| 4 | a0b53600 | 1,529 | 7,964 | 2,574 | 25.9 | 5.7 | 8.2 | 1.9 | 7.9 | 0 | 8 |
| 5 | 95c7bc85 | 28 | 445 | 196 | 15.9 | 3.0 | 3.6 | 1.3 | 6.1 | 0 | 18 |
| 6 | a0b53600 | 67 | 2,323 | 1,449 | 22.3 | 4.8 | 6.0 | 2.0 | 7.5 | 0 | 5 |

No measured query failed, and no checked answer was wrong. The warm-up of run 3 collapsed: its median reached 70 s, 317 queries got no response and 38 got 53000.
A script read the planners' metrics every 2 s in all six runs. [HIST31](bugs/HIST31-refusals-in-a-cold-cluster.md) has the runs without a warm-up.

A build shortly before `395a5160` [hashes fewer parts, with several threads](bugs/COPY660-dispatch-mix-is-slower.md#statements-by-kind). It never alternated with `a0b53600`, and its p99 is again four times that of `95c7bc85`.

| Run | Commit | p50, ms | p99 | Rows read per query | CPU per query, ms | Of that, MongoDB | ClickHouse | S3 | Planners | Undecided answers | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 95c7bc85 | 32 | 470 | 495 | 18.5 | 3.7 | 3.8 | 1.3 | 7.6 | 1 | 28 |
| 2 | That build | 251 | 3,695 | 1,024 | 24.6 | 5.8 | 6.1 | 1.9 | 8.3 | 39 | 30 |
| 3 | 95c7bc85 | 29 | 441 | 298 | 16.4 | 2.3 | 3.7 | 1.3 | 7.3 | 0 | 2 |
| 4 | That build | 56 | 1,792 | 1,360 | 21.4 | 4.2 | 5.5 | 2.2 | 7.7 | 49 | 7 |
| 5 | 95c7bc85 | 25 | 422 | 460 | 14.6 | 1.9 | 3.8 | 1.3 | 5.8 | 0 | 1 |
| 6 | That build | 45 | 1,237 | 519 | 21.4 | 4.5 | 5.0 | 2.2 | 7.1 | 56 | 2 |

No query failed, in the warm-up either, and no checked answer was wrong. The runs had `--check-timeout 130`.

Three alternating runs of `b013933a`, on a contended host, had p50 69 ms (61 to 1,217) and p99 1,669 (1,562 to 6,639), against 46 (33 to 98) and 1,374 (640 to 2,868).

`28262a51` has all fixes but two of lake names, and computes a part's digests on one thread again. It never alternated with `b013933a`, so these runs cannot tell whether that, another fix or the host made it slower.

| Run | Commit | p50, ms | p99 | Rows read per query | CPU per query, ms | Of that, MongoDB | ClickHouse | S3 | Planners | Undecided answers | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 95c7bc85 | 145 | 2,742 | 854 | 21.4 | 5.8 | 3.1 | 0.8 | 8.7 | 0 | 157 |
| 2 | 28262a51 | 490 | 6,147 | 2,019 | 24.4 | 5.3 | 6.6 | 1.7 | 8.0 | 0 | 98 |
| 3 | 95c7bc85 | 27 | 408 | 158 | 16.3 | 2.9 | 4.3 | 1.3 | 6.1 | 0 | 7 |
| 4 | 28262a51 | 126 | 3,613 | 1,282 | 23.4 | 5.1 | 6.2 | 1.8 | 7.4 | 45 | 477 |
| 5 | 95c7bc85 | 48 | 1,098 | 2,698 | 21.5 | 4.9 | 6.2 | 1.1 | 7.3 | 0 | 40 |
| 6 | 28262a51 | 1,092 | 6,595 | 973 | 24.2 | 5.3 | 6.6 | 1.9 | 7.9 | 0 | 44 |

No query failed, and no checked answer was wrong. The runs had `--check-timeout 240`.

## The figures that this replaces

| Dispatch mix | First run, commit `cad4bbc5` | Commit `165b13d7` | `38670cd3`, run alternately |
|---|---|---|---|
| Failed queries | 0 of 36,022 | 0 of 23,894, three times | 5.6% (4.0 to 16.0%) |
| p50, ms | 296 | 27 (25 to 28) | 1,744 (700 to 1,975) |
| p99 | 5,468 | 330 (312 to 361) | Errors |
| p99.9 | 13,342 | 773 (745 to 859) | Errors |
| Maximum | 25,737 | 1,431 (1,168 to 1,551) | Errors |
| CPU per query, ms | 21.4 | 16.2 (15.2 to 16.7) | 26.0 (25.5 to 27.4) |
| A planner's resident memory, GB | 5.1 | 2.7 (1.9 to 3.9) | 2.5 (2.5 to 6.3) |

The first run had the default seed, 60 s of warm-up and 30 s of measurement, on a contended host. No checked answer was wrong. Up to 1.4% of the first two columns' answers stayed undecided.
PostgreSQL allowed planners to [flush its WAL](../docs/connectors/postgresql.md#change-feed).
