# Placement on large data

## Problem

First runs had been measured only on stand-ins, with plans of 0.4 s. On real engines and one 8-core virtual machine,
TPC-H's first runs at scale 10 were 2.7 times faster than Trino, and two were over 1.5 times slower. Every figure
here is one run, and most changes were measured together.

## Causes

| Cause | Example | Change |
|---|---|---|
| A column store reads a block per key, but paid for rows | 530 ms, predicted 74 | A key costs up to 8,192 rows of a feature that row stores learn to be free |
| An index join paid nothing per search | 5.7 s, predicted 0.8 | It pays as a bind join's key does |
| PostgreSQL ran a long key list on one connection, although it claimed to split | 117,000 keys: 373 ms | Integer keys are divided among the connections: 69 ms |
| Evaluating an array parameter measured its size, for each batch | A lake scan: 3.3 s with 200,000 keys, 0.34 s without | It is no longer measured |
| A row cap cancelled a scan, and the next plan repeated it | TPC-H 16 | Rows that take under half of the statement's time are allowed |
| Counts ran for statements that would get no keys | 1.5 s for a query of 12 ms | They are not in the budget, and an input that the plan reads much sooner is not counted |
| A search per outer row took a round trip each | 200 rows: 54 to 264 ms on a busy machine | One lateral join: 35 ms at first, then 8 to 11; PostgreSQL alone takes 9, then 3 to 4 |

TPC-H's first runs became 1.34 times faster in geometric mean; query 2 went from 14.6 to 3.5 s, but query 7 from 3.4 to 8.4.

**A wrong guess.** I also charged keys on unindexed columns for testing every row. The search then omitted keys that
let the engine skip the other columns: 3.0 s against 0.7. That charge is removed.

**The oracle was not equally cold.** It read copies of lake chunks and small tables, which no first run finds: 15 ms
against 924 for one statement. The suites now run with `--no-copies`.

## Runs

| Suite | Version | First run / oracle | Later run / oracle |
|---|---|---|---|
| Stand-ins, seed 3, size factor 150, with copies | Before | 1.64, 12 | 1.43, 8.5 |
| Seed 301, factor 60; one first run timed out at 10 minutes, against an oracle of 211 s | With the wrong guess | 1.70, 119 | 1.05, 1.8 |
| Seed 302, factor 60 | Final | 1.16, 2.95 | 1.05, 1.3 |
| Real engines, 400 million rows, seed 256 | With the wrong guess | 2.11, 6.7 | 1.76, 6.1 |
| The same, after a restart; one first run timed out at 40 s | Final | 2.42, over 5 | 1.73, 4.6 |
| Real engines, traps and ad hoc, with copies | Before | 1.24 and 2.02 | 1.01 and 1.05 |
| The same without copies | Final | 1.82 and 1.65 | 0.97 and 1.01 |

Seed 301 at factor 200 was abandoned: a first run timed out after 10 minutes, and its best plan is unknown. The traps' first
runs got worse. In one, 5 million rows with text are pulled, because a transferred value costs the same whatever its type.

## What remains at 400 million rows

**The last changes gained nothing there.** These causes come from reading the plans, and were not isolated.

- An experiment beside its incumbent competes for the same cores, which can double a second or third run.
  `bind` is faster than the third run.
- The first run of a statement meets cold caches, and the oracle does not.
- Unit costs from probes of 100,000 rows err by 3 to 10 times for large hash tables and text functions.

Seed 256 was chosen because its tables fit 22 GB of disk. ClickHouse's merges had to be off during the load, and the source files were in memory.
