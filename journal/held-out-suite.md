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
