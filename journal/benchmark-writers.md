# Checking answers while the tables are written

## Problem

Every published figure came from static data. With ordinary writers on all five backends, 11 to 33%
of the queries of another mix failed. The benchmark needed writers on the tables that the queries
read, without giving up the exact comparison of every answer.

## Options

| Option | Verdict |
|---|---|
| Write only to separate ledger tables, as `bench faults` does | Rejected. A token per table, a zone map or a copy of a small table would never be invalidated |
| Give the reference every commit with a sequence number, and accept any state in a query's window | Not built. At 200 commits/s a query over several backends has thousands of candidate states, and no reference answer can be reused |
| Write to the real tables, but only rows that no template selects; read those rows with ledger queries | Chosen |

New rows take the next free keys and dates after the dataset. A key offset of a billion would have been
simpler, but would have distorted every estimate from a key range. Rows keep real carriers, hubs, lanes
and customers, so no part or file can be pruned by those columns. New orders belong to a new customer,
because two templates read a customer's orders without an upper date.

Small tables get an UPDATE, not an INSERT: neither their row count nor their largest key changes, so a
validation by those would return a stale ledger. Transactions arrive at random times. With a fixed gap
of 50 ms, every graph read below 50 ms would succeed on its second attempt and every longer one never.

What this does not test: updates and deletes in large tables, and a stale answer to a template of the
mix. Staleness shows only in the ledger queries.

## Findings

- The first run against one PostgreSQL had 26 ledger violations in 366 answers. The writer was wrong:
  it sampled the second key column of `fuel_prices` anew, so its UPDATE matched no row. The lake had
  hidden that, because it overwrites the whole object.
- On stand-ins and a busy machine, a writer fell 7.6 s behind in 20 s. After reusing one DuckDB connection and
  turning off Nagle's algorithm on the control port, one still fell 4.9 s behind in 9 s. The cause is not
  known. On real engines the lag stayed below 0.8 s. `write_lag_ms` reports it.
- Keys derive from the position in the schedule, which a locked file reserves 10 s ahead. Reading the
  largest key from each engine would have needed five more implementations.

## The rate search

Steps of 20 s accepted rates that did not last. Steps of 60 s throughout would take about seven minutes.
Steps of 8 s now locate the rate, and only the result runs for 60 s. A step ends as soon as 1% of its
planned queries are late. Each failed confirmation lowers the rate by a growing factor.

## The validation mix

Its 49 templates were written from the schema alone, and none was changed after a run. One weight was
lowered from 4.5 to 3.5 so that the weights sum to 98%.
