# Placement quality of release 0.1.0

Superseded by [first-runs](first-runs.md).

Unless stated, each figure is one run on an 8-core virtual machine with 32 GB, which holds the backends,
one planner and the driver. Other tenants share its host, so means vary by about 10% between runs and
worst cases by more. No run gave a wrong answer. [benchmarks.md](../docs/benchmarks.md#placement) has the method.

## Plans against the oracle

`bin/shunter bench placement --planners 1`, at scale 1 and with up to 10 to 24 candidates per query unless
stated. Cells give the geometric mean and the worst query, and bold marks a missed target. The best fixed
policy is `bind` unless a row names another. The rows for real engines over loopback and for the traps on
stand-ins measured `push` too; most others measured only `bind`.

| Backends | Suite | Learned / oracle | First run / oracle | Best fixed / learned |
|---|---|---|---|---|
| Target | | 1.2, 2 | 1.5, 5 | 3 on ad hoc and traps |
| Real engines, three runs | Ad hoc | 1.05 to 1.08, 1.6 to **2.1** | **1.53 to 1.84, 6.5 to 14** | **1.24 to 1.34** |
| | Traps | 1.00 to 1.11, 1.2 to **2.6** | **1.62 to 1.78, 16 to 31** | **2.3 to 2.8** |
| Real engines | TPC-H | 1.16, **2.4** | 0.99, 4.3 | 1.25, `pull` |
| | Peak mix | 1.05, 1.7 | **1.93, 9.3** | 1.13 |
| Real engines, 2 ms, 1 Gbit/s | Ad hoc | 1.05, **3.0** | **1.68, 14** | **1.35** |
| | Traps | 1.01, 1.4 | 1.29, **13** | **2.7** |
| Stand-ins | Ad hoc | 1.06, 1.8 | 1.27, 3.6 | **1.44** |
| | Traps | 1.08, 1.4 | 1.29, 2.3 | 3.1 |
| | TPC-H | 1.08, 2.0 | 1.45, 4.1 | 1.20 |
| | Peak mix | 1.00, 1.5 | 1.47, 3.7 | 1.30 |
| Random profiles, 2 ms, 1 Gbit/s | Ad hoc | 1.01, 1.8 | 1.13, 4.2 | **1.58** |
| | Traps | 1.00, 1.2 | 1.27, 2.1 | **2.8** |
| Tables moved, scale 0.2 | Ad hoc | 1.03, 1.7 | 1.20, **11** | **1.15** |
| | Traps | 1.10, **3.2** | 1.33, **6.6** | **1.26** |

"Random profiles" is `--profile-seed 7` and "tables moved" is `--rotate-backends 1`, both on stand-ins.

At scale 10 the oracle had only 3 to 8 candidates, most of them timed once, so it is weaker and noisier.
The first row ran on 32 cores and was checked against PostgreSQL; the others used `--no-reference`.

| Backends, scale 10 | Suite | Learned / oracle | First run / oracle | Best fixed / learned |
|---|---|---|---|---|
| Real engines, 32 cores | Traps | 1.02, 1.4 | **2.30, 43** | 6.0 |
| Real engines | Traps | 0.91, 1.1 | **1.56, 7.0** | 3.3 |
| | Ad hoc | 1.07, **5.5** | 1.18, **7.1** | **1.56** |
| | TPC-H | 1.03, 1.8 | 1.21, 5.0 | 1.59 |
| | Peak mix | 1.03, 1.9 | **2.30, 9.4** | 1.28 |
| Stand-ins | Traps | 0.79, 1.3 | 1.11, 3.5 | **2.9** |

- **First runs on real engines** mostly wait for Neo4j, which compiles a new statement for 35 to 250 ms.
  The 40 ad hoc queries without Neo4j take 1.39 times the oracle, and at worst 4.7 times. On look-ups of
  2 ms, planning alone adds half.
- **Ad hoc queries cannot gain 3 times over `bind`.** It takes its join order from the learned model, and
  the oracle itself is only 1.2 to 1.7 times faster. `bind` is up to 58 times slower on single queries.
- **Traps.** A fixed policy is at least 10 times slower than the oracle on all 18 on stand-ins, and on 16
  on real engines.
- **An empty model** (`prior`) takes 1.5 to 1.6 times the oracle on the ad hoc suite. On real engines it
  scans 2 million documents in two queries where keys would do, which takes 10 to 48 times the oracle.
- TPC-H's first runs start untrained. On real engines they came out faster than its learned runs, which is noise.

## The peak mix on a new cluster

`bin/shunter bench convergence --engines real --planners 3 --learn 120 --duration 12`: 1,200 queries/s
from the first second, on one 32-core machine, twice.

| Figure | Run 1 | Run 2 | Target |
|---|---|---|---|
| Mean latency after 60 s, over the final one | 1.09 | 1.01 | 1.5 |
| Mean latency in the first 10 s, and from 30 to 40 s | 3.9 s, 13 ms | 3.8 s, 20 ms | |
| Queries refused with 53000, all in the first 30 s | 0 | 11 | |
| p99 of `learned` in three turns, ms | 51, 40, 52 | 45, 69, 50 | |
| p99 of `bind` in the turns between them, ms | 65, 95, 80 | 85, 98, 72 | |
| p99 of `bind` over that of `learned` | **1.72** | **1.52** | 2 |

Most of the mix is look-ups, for which sending keys is the best plan.

## Predictions

The ad hoc suite at scale 1: about 330 row counts and 170 statement times.

| Backends | Prediction | Median q-error | p95 q-error | Inside the 90% interval |
|---|---|---|---|---|
| Real engines | Rows, first run | 1.24 | 12 | 96% |
| | Time, first run | 1.43 | 7.9 | 84% |
| | Rows, after learning | 1.03 | 1.3 | 99% |
| | Time, after learning | 1.26 | 2.8 | 86% |
| Stand-ins | Rows, first run | 1.30 | 11 | 97% |
| | Time, first run | 1.33 | 2.9 | 90% |
| | Rows, after learning | 1.02 | 1.7 | 99% |
| | Time, after learning | 1.27 | 2.0 | 93% |

The intervals of times cover as little as 52% on real engines just after a change in load.

## A table of 400 million rows

ClickHouse holds 400 million charges and 120 million shipments. Each query is the first one of a planner
that has just started with an empty model. None moved more than 3,600 rows.

| Query | Time |
|---|---|
| The charges of one order in PostgreSQL | 1.4 s |
| The charges on the promised dates of one customer's orders | 1.7 s |
| All charges by day, with fuel prices from the lake | 2.8 s |
| All charges, outer-joined with an hour of events from MongoDB | 6.4 s |
| All charges joined with all shipments, by carrier mode | 24 s, nearly all of it ClickHouse's join |

## Cost of planning

`PlanningBenchmark` in the planner's tests times text to plan on random join trees over five backends, with
a connector that accepts everything. The ranges cover three runs.

| Case | Median | p99 | Target |
|---|---|---|---|
| A new query of 3 tables | 0.5 to 0.9 ms | 0.8 to 1.6 ms | |
| 6 tables | 3.3 to **5.1** ms | **9 to 12 ms** | 5 ms |
| 20 tables | 11 to 17 ms | 25 to 35 ms | 50 ms |
| A cached template of 6 tables | 6 to 11 µs | 11 to 17 µs | 50 µs at p99 |
| Choosing a measured plan in the two runs at 1,200 queries/s above | 18 to 20 µs | **150 µs** | 50 µs at p99 |
| Searching a first plan in those runs | 1.8 ms | 9 to 11 ms | |

On 9 planners that share virtual machines, choosing a measured plan takes 33 µs, and 180 to 330 µs at p99.

The caches hold 76 to 79 MiB of heap from 100,000 to a million distinct templates, each with a new literal.
The model's tables have [fixed capacities](../docs/placement.md#the-model), which `ModelTest` checks with a million keys.

```sh
./mvnw -q -pl planner -am package -DskipTests dependency:build-classpath -Dmdep.outputFile=target/test-classpath.txt
java -cp planner/target/classes:planner/target/test-classes:$(cat planner/target/test-classpath.txt) \
  dev.shunter.planner.PlanningBenchmark new cached memory
```

## Running the planning benchmark

`PlanningBenchmark` times text to plan on random join trees.

```sh
./mvnw -q -pl planner -am package -DskipTests dependency:build-classpath -Dmdep.outputFile=target/test-classpath.txt
java -cp planner/target/classes:planner/target/test-classes:$(cat planner/target/test-classpath.txt) \
  dev.shunter.planner.PlanningBenchmark new cached memory
```
