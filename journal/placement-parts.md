# What each part of the planner gains

Superseded by [first-runs](first-runs.md) as to first runs, and by [bounded-probes](bounded-probes.md) as to probes.

**Method.** `bench placement --suite TRAPS` (18 queries) on stand-ins at scale 1, one planner, after 30 s
of the peak mix, with one part switched off (commit 86b7025, `-Dshunter.ablation`). One run each on an
8-core virtual machine. Runs that should be equal differ by about 10% after learning and 20% on first
runs, so only larger differences mean anything.

| Without | After learning: geometric mean / sum, ms | First run: geometric mean / sum, ms |
|---|---|---|
| Nothing (two machines) | 50 / 1,675 and 49 / 1,570 | 79 / 2,752 and 77 / 2,249 |
| Bind keys | 57 / 1,895 | 105 / 6,612 |
| Partial aggregation and top-N | 61 / 2,176 | 92 / 3,100 |
| Parallel ranges | 66 / 2,323 | 79 / 2,325 |
| Sent tables | 50 / 1,820 | 62 / 2,001 |
| Adaptive steps | 57 / 1,795 | 68 / 2,161 |
| Measured summaries (unit costs only) | 49 / 1,784 | 67 / 2,099 |
| Table probes | 52 / 1,532 | 70 / 2,093 |

**Reading.** No single part is worth much after learning, which was not the expectation. The parts
overlap: without keys the planner sends the small table, and without sent tables it sends keys and
aggregates partially. Removing all three is the `push` policy, which is 5.8 times slower than the
oracle on this suite.

Probes, summaries and adaptive steps show no gain here. The peak mix reads every table of the traps, so
their sizes are learned without probes, and the stand-ins' costs are additive by construction, so
summaries have nothing to correct. They stay for the cases that this suite lacks:

- Adaptive steps: with an untrained model and a 40-million-row table, a look-up through three tables
  abandoned four plans and finished in 1.6 s (not compared with a run without them).
- Summaries: the lake prunes row groups by statistics that are no declared access path, which only a
  residual can express.
- Probes: they are the only way to notice that a table has tripled before a query suffers from it.

**The fixed policies are strong.** They take their join order from the learned model, and `bind` sends
keys into subqueries. On the ad hoc suite the oracle itself is only 1.4 times faster than `bind` in the
geometric mean, so no planner could be 3 times faster there. The difference is in the worst case:
`bind` is 10 times slower than the oracle on several queries, and `learned` on none.

## Other sizes and placements of the data

One run each of the traps on stand-ins, as geometric means:

| Data | Learned / oracle | First run / oracle | `bind` / learned |
|---|---|---|---|
| Scale 0.1, tables moved | 1.08 | 1.38 | 1.30 |
| Scale 1 | 1.13 | 1.44 | 2.39 |
| Scale 5, 4 candidates | 1.03 | 1.17 | 2.40 |
| Scale 10, 4 candidates, 32 cores | 1.08 | 1.33 | 2.25 |

More data did not widen the gain over `bind` toward the target of 3, although the 30 s cut-off
understates it on one query. The first attempt at scale 10 failed: the reference database filled a
disk with 22 GB free.

These traps are the earlier set; see below. On TPC-H on real engines `pull` then beat `learned`, for the
reasons in [cost-model.md](cost-model.md#parallel-work).

## Later parts

Each row switches off one part, by a patch that was not kept. One run each on one 8-core virtual machine,
with `--candidates 0 --policies bind --learn 35`. Cells are geometric mean / sum in ms. `bind` does not use
these parts, so its mean shows how the machine's speed varied.

| Ad hoc, stand-ins, without | After learning | First run | `bind` |
|---|---|---|---|
| Nothing | 71.1 / 6,084 | 80.5 / 6,514 | 98.5 |
| Key ranges | 72.8 / 6,447 | 81.2 / 6,914 | 97.2 |
| Early `DISTINCT` | 69.1 / 5,933 | 93.3 / 7,550 | 98.8 |
| Clustering and histograms, and with them ranges | 69.0 / 6,119 | 78.7 / 6,752 | 94.9 |

| TPC-H, real engines, without | After learning | First run | `bind` |
|---|---|---|---|
| Nothing | 154 / 4,144 | 254 / 7,015 | 210 |
| The speedup of splits | 166 / 4,335 | 333 / 10,445 | 212 |
| The lower price of large concurrent work | 171 / 4,634 | 289 / 8,455 | 216 |
| The speedup of Shunter's operators | 185 / 4,708 | 226 / 6,268 | 260 |

Ranges halve a few queries and move the suite's mean by 2%, which is within the noise. Splits and the
objective each gain about a tenth. The last row ran while the machine was a quarter slower, and shows no
gain once that is allowed for.

## The traps were not all traps

Only 12 of the 18 had a fixed policy 10 times slower than the oracle on stand-ins, and 10 on real engines.
The four that were meant to defeat the order of the FROM clause had no policy to show it. The policy
`ordered` now does, and six queries were rewritten for the rule that they name:

| Query | Why it was no trap |
|---|---|
| `sensors_of_one_day` | Stray keys defeat the lake's pruning, so keys cost as much as a scan |
| `event_pairs_of_one_day` | No connector accepts that join, so `push` never pushed it |
| `all_order_keys_against_one_hour` | `bind` sent only 30,000 keys |
| `all_shipments_by_segment` | 46,000 groups left a factor of 7 |
| `cross_product_first` | No policy forms a product that it can defer |
| `skewed_join_before_its_filter` | Its filter's constants were propagated through the join |

`bind` over `learned` on stand-ins was 2.37 on the old set and is 3.08 on the new one. Much of that
difference is the set, in which one more query now defeats `bind` and one more defeats it along with `pull`.

## What the fixed policies get

They take their join order, and nothing else, from the learned model: no sent tables, ranges or early
reductions, and no replanning. One weakness was removed. ClickHouse cannot compute PostgreSQL's `avg` of a
numeric, so `push` pulled all of TPC-H Q1; it may now split an aggregate whose whole input is in one backend.

On real engines over loopback, ClickHouse returns 1.5 million rows in 20 ms, so even `pull` is within twice
the oracle on most ad hoc queries. A factor of 3 over `bind` would need an oracle twice as fast as the best
plan found by any means.

## First runs on real engines

First runs were 2.5 times the oracle on new engines, but 1.4 with a new planner on the same engines. The
reference database was still busy after its load, which now precedes training. Most of the rest is Neo4j,
which takes 35 to 250 ms to compile a new statement that then runs in 2 to 10 ms. Pricing that would
favour several simple statements on a first run. It was not built: each still costs 40 ms, and the frequent
look-ups would keep the worse plan, since an experiment on the better one times out while it compiles.
