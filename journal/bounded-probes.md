# Probes whose cost does not grow with the table

Replaces the probes in [cardinality-model.md](cardinality-model.md).

## Problem

The leader ran `count(*)` on each table in use, at up to 2.5% of a connection per table, and a full scan for
ranges every 15 minutes. A count that timed out became 300 million rows with a real count's confidence, and
stayed so. Tables that only followers read were treated as unused.

## Options

| Option | Verdict |
|---|---|
| `count(*)` under a short timeout | Rejected on paper: still a scan, and its result depends on the load |
| `TABLESAMPLE SYSTEM` | Rejected on paper: it hashes every block number |
| Each engine's physical units: pages, parts, files, stored counts | Chosen where they exist. A connector returns one estimate per sampled part, and the probe derives the mean and the standard error |
| Runs of keys along an index | Chosen for the rest |
| A count under `LIMIT` | The last resort. It yields a lower bound, stored as an infinite deviation. Format 2 cannot hold that, so it is not published during a rolling upgrade |
| Table names in observations, so that the leader knows what is used | Rejected: it enlarges every record. Each node probes what it reads, and a follower waits 2 to 8 s longer |

## Interpolating keys

Equal strata fail on a single outlier, so the interval with the least certain row count is split, at most 12
times. Three guesses were wrong, and each is now a test case.

- Splitting at the exact middle hit the second of three evenly spaced clusters, and gave 10^12 rows for
  300,000. The split is at 46%, and no unread interval may hold half of the estimate.
- With an outlier at each end, both end runs looked sparse, which gave 254 rows for 300,000. A run's density
  now also comes from its inner half.
- `WHERE key >= x ORDER BY key LIMIT 128` is no short read in DuckDB, which sorts a row group. The first probe of a
  17,000-row stand-in table, slowed 20 times, took 6.1 s. It took 2.9 s once each read tried a narrow range first
  and the sample's size followed the backend's speed.

Many small clusters remain unresolved: 300 of them were misjudged 32 times, with a stored deviation of that size.

## Found on real engines

Scale 0.3, three planners, writers on all backends, on a machine with four times more runnable threads than cores.

- Neo4j sorts by a type-checked expression, which no index serves. Reading the end of an index took 41 ms for
  157,000 relationships, so it is a scan. Neo4j's sample is therefore its first rows.
- An interval of 100 times the last duration turned one probe of 6.4 s, during a cold start, into a pause of
  ten minutes. The interval is now capped.
- At 5 queries/s, experiments took every token of the query share, and five tripled tables were noticed after 15 to 64 s.
  Probes now need no such token; the busy share and the concurrency limit still bound them.
