# Prices, and why `bind` beat `learned`

## Problem

On the peak mix with writers, the fixed policy `bind` had a lower p99 than `learned`. Plans paid the same
for work in an idle and in a saturated backend, and the search knew nothing of sharing, compilation or
snapshot retries. I expected the plans to be at fault.

All runs: `bench convergence --engines real --planners 1 --rate 150 --connections 160 --learn 100 --duration 25` on
one 8-core virtual machine. Each row is one cluster, and cells list its three alternating rounds of 3,814 queries. A p99 thus rests on
38 queries, and the host's speed moved by a third between rows. At 300 queries/s that machine was near saturation.

## The plans were not the cause

`--candidates 8` ran each template alone under its candidates.

| Templates | Finding |
|---|---|
| Look-ups and tiles | One statement per backend sets the time. `bind`, `learned` and the best candidate mostly differ by less than the noise |
| Five of eight reports | `learned` is 1.5 to 2.6 times faster than `bind`, by copies or concurrent reads |
| `monthly_receivables` | A scan of a copy takes half the time of the learned plan. The search does not know about copies |
| `customer_recent_orders` | For a hot customer, declining the top-N takes 10 ms against 26 |
| `monthly_delays_by_mode` | Every candidate takes 1 s of CPU |

Several frequent templates take 25 to 30 ms under every candidate, so no choice of plans gives a p99 that is 1.5 times below that of `bind`.

Under load, `learned` used twice as much MongoDB CPU as `bind`. Most runs of that last report had an experiment
beside them: the same scan with another aggregate, with all 400 carriers as keys, or with the join elsewhere. The
two scans took all cores, and every look-up waited.

| Version | MongoDB CPU per query, ms: `learned` | `bind` | p99, ms: `learned` | `bind` |
|---|---|---|---|---|
| Before | 5.6, 5.6, 6.0 | 3.4, 3.2, 3.3 | 63, 67, 98 | 58, 43, 49 |
| The objective below | 6.1, 6.8, 5.7 | 3.4, 3.1, 3.4 | 114, 63, 88 | 56, 42, 62 |
| Also a bound on the saving, at the search | 5.4, 4.7, 5.0 | 2.9, 3.4, 3.3 | 78, 57, 81 | 49, 50, 54 |
| The bound at selection, and a new promotion | 6.7, 6.5, 4.4 | 3.7, 3.9, 3.7 | 99, 102, 59 | 68, 61, 74 |
| No futile keys, and ClickHouse's copies | 7.3, 5.1, 4.2 | 4.1, 4.2, 4.1 | 101, 63, 58 | 83, 62, 68 |
| Earlier cost probes, and other changes to the race and the graph | 5.1, 5.2, 4.4 | 4.1, 4.3, 4.3 | 59, 74, 92 | 120, 88, 82 |

**The objective alone gained nothing measurable.** At this rate all prices were 0.34 to 0.41. Its effect at
saturation is not measured. In the last row p50 was 10 to 13 ms against 15 to 18.

## The bound on a challenger's saving

Work that both plans do cancels out. A challenger runs only if the work that it avoids, less an optimistic cost of its
further work, is a fifth of the incumbent's time.

| Attempt | Result |
|---|---|
| Cancel equal features across a whole site | 4 of 32 simulated cases ended with a high regret, since another access path can be much cheaper than predicted. Only the same access cancels now |
| Trust no unit cost for 30 s after a drift | Did not help those cases; removed |
| Filter when candidates are searched | The incumbent and the costs were those of the cold start, and hedges brought filtered plans back |
| Count a plan's unexplained time as avoidable | Experiments slow the incumbent, which justified more experiments |

Cost probes during the cold start had also put 24 µs on a MongoDB key, for 15 minutes. They now repeat after
one minute and at doubling intervals.

## The objective

| Part | Chosen | Rejected, on paper |
|---|---|---|
| Price | From the mean number of short statements in the backend, which is the number that further work can delay | The load factor: it is relative, and returns to 1 under steady load. All busy time: one analyst would raise the price of their own queries |
| Parallel ranges | Their work is the elapsed time times the speedup of the granted connections | |
| Sharing | The measured share per statement shape and access | Rules that repeat the merger's |
| Snapshot retries | A loss rate per backend, times the span of a plan's statements there | A fixed penalty for a second statement, which PostgreSQL would pay too |
| Compilation | The median excess of a shape's first execution. Only a class's first run pays it, and it trains no unit cost | A further work feature, which the released format cannot hold |

Not built: copies as a site that the search knows. Only measured plans show their gain.

## Constants at commit 4f668420

The search is exhaustive up to about five tables, and follows only the most promising partial plans beyond that.

The search minimizes a plan's **cost**: the mean of its latency and its work, with each site's work at that site's price.

| Part | How it is learned |
|---|---|
| Price | From 0.25 in an idle site to 2.25, by the mean number of short statements that ran there at once in the last 20 s. `shunter.backends.price` shows it |
| Sharing | A query pays its recent share of a statement that concurrent queries share |
| Snapshot retries | Several statements in one backend pay for the time between them, at that backend's recent rate of lost snapshots |
| Compilation | A class's first run pays a backend's usual extra time for each statement shape that is new to it |

The search does not know which statements table copies will serve; only measured plans show that.
A statement that is predicted above 16 ms gets one parallel range per 8 ms, if
its backend can split it. `EXPLAIN` gives each predicted row count and time with its 90% interval.
