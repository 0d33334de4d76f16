# A placement suite that nothing was tuned to

## Problem

The placement suites were also the tuning set, and their queries take milliseconds. A fixed new suite
would become a tuning set too, so the seed generates the schema, the data and the queries.

## Decisions

- **Join graphs are trees of foreign keys,** with other referring tables as semi joins, anti joins or grouped
  subqueries. Two large tables joined through a skewed key would give results that no plan can finish.
- **DuckDB gives the expected answers** from the generated files. A PostgreSQL copy would double the disk
  space at 400 million rows, and the policy `prior` would warm the backends before the first run.
- **Only the learned runs and the oracle wait for scaled times.** Sixty candidates of seconds to minutes for each
  of 20 queries would take hours. Running them concurrently would measure Shunter's queues. They run at normal
  speed instead, and their modelled times are multiplied.
- **The three fastest candidates repeat.** At first one run of each chose the oracle. It then took 34.5 ms on a
  query that `pull` answered in 19.9 ms, which flattered `learned`.

## First figures

Seed 1, scale 0.1, stand-ins, 20 candidates, a busy machine, before that last change: first run 2.49 times the
oracle, third run 1.24, best fixed policy 1.06 times `learned`, in 136 s. The oracle took 29 ms in geometric
mean and pays for no search, so at this size planning inflates the first figure.

## The method at commit 4f668420

```sh
bin/shunter bench placement --suite held_out --seed 7 --engines real
bin/shunter bench placement --suite held_out --seed 7 --scale 0.1 --size-factor 300
```

The seed determines 13 tables, their foreign keys, indexes and backends, and the queries. Judge a
change on a seed that was not used while making it. Scale 1 has 16 million rows, of which 15 million
are in three tables in the row store, the warehouse and the lake. Foreign keys are uniform, skewed or
clustered. Columns are correlated within a table and across joins.

1. Other generated queries train the model for `--train` seconds.
2. The queries run in three rounds under `learned`. No backend has seen them before. DuckDB computes
   the expected answers from the generated files.
3. Each candidate and fixed policy runs once. The policies and the three fastest candidates repeat
   if they take under 2 s. The fastest plan is the oracle.

| Key | Geometric mean of |
|---|---|
| `first_over_oracle` | The first run over the oracle's first run. The oracle pays for no search, and other candidates may have warmed its backends, so the ratio errs high |
| `third_over_oracle` | The third run over the oracle's later runs |
| `best_fixed_over_learned` | The best single fixed policy over the third run. `traps_best_fixed_over_learned` takes only the queries on which a policy is 10 times slower than the oracle |

`--size-factor F` makes the stand-ins take as long as with F times the rows. The learned runs and the
oracle really wait that long, for up to 10 minutes. Step 3 runs at normal speed and multiplies the
stand-ins' modelled times, so the fixed policies' times are extrapolated. `modelled_over_measured`
shows that method's error on the oracle. Row counts, and Shunter's own work, are not scaled.
