# The lake on many planners

## Problem

The lake has no compute. A report over a billion rows used the cores of one planner, while the others idled.

## Options

| Question | Options | Choice |
|---|---|---|
| Where it plugs in | A new site in the search; an exchange operator in the executor; a capability of the connector | A capability. The lake accepts an aggregation over a scan and sent tables, so the existing placements (push, send, partial aggregate) and learned costs apply. Neither the search nor the executor changed |
| Which tables | All; those of two splits or more | Two splits, 64 MB. A smaller table would run the same operators on the same node, behind a second execution |
| What a peer receives | The query's text; the plan | The plan, with parameters as literals, and object versions. A peer lists nothing, so the snapshot is the coordinator's |
| Results | Streamed; whole per split | Whole. A repeated split then counts once by construction. Over 32 MB, the coordinator does the work |
| A peer's error | Forward it; run the split locally | Locally. The client's error is then the one that a single planner gives, and a peer with another configuration is harmless |
| Transport | New connections; the members' connection | The members', in chunks of 256 kB with one in flight, so that replication never queues behind a result |

A split is late after twice the last finished split's time, and an idle member then repeats it.

## Results

A billion rows in 100 files of 17.5 MB, on one SeaweedFS VM of 8 cores. Eight planner VMs of 4 cores, without
copies. Traffic between the VMs goes through tunnels that use their cores, and their processors differ by
up to a factor of 2. One planner is the policy `pull` in the same cluster. Runs did not alternate.
The first result row was compared, and was the same under every plan.

| Query | One planner, s | Eight, s |
|---|---|---|
| Sum of a text expression, by 3 groups | 186.5 | 14.6 to 20.4 in six runs |
| Sum and count by 200 groups | 22.6, 24.7 | 6.4 to 10.1 in six runs |
| Join with 200 rows, sum by region | 47.6 | 10.7 to 15.2 in four runs |

The last two are bound by the store. Eight nodes with `curl` got 253 MB/s from it together, which is 6.9 s
for this table. The join ran under `learned`, with experiments beside it. It settled on the partial aggregate below the join,
having measured sending the small table at 1.26 times the cost. Trino was not measured.

## Look-ups on a peer

| Look-up | p99 idle, ms | During the first query, ms |
|---|---|---|
| In the same store | 29, 30 | 487, 489 |
| In a local directory | 13, 9 | 48, 38 |

The first row is the saturated store. The second misses the goal of 1.5 times.
A scan decodes on up to 16 threads that take no slot in the CPU's queue, which is the likely cause.
Wrong guess: that yielding after each millisecond of decoding would do instead. p99 was then 19 and 13 ms
idle, and 59, 67 and 35 ms during the query.

Decoding and projecting a batch now take a slot (`WorkMeter.runComputation`). Five 4-core planners aggregated 15 million
rows in a loop, while two peers served 400 PostgreSQL look-ups per second. Each figure is 10 s of a new cluster.

| | Without slots | With slots |
|---|---|---|
| Look-ups' p99 before the scan, ms | 18 | 55, 45 |
| Beside a sum of a text expression | 94 | 50, 31 |
| Beside a sum by 200 groups | 30 | 76, 16 |
| The first scan, s | 2.3 | 3.9, 3.3 |
| The second scan, s | 0.28 | 0.67, 0.59 |

The idle figures are too noisy to establish 1.5 times. The price is clear: long work has half of the cores, so a scan on an
otherwise idle cluster takes 1.5 to 2.3 times as long. Slots were chosen because the look-ups' p99 is the main goal. Lending the other
cores to long work while no short statement runs should recover that, and is untried.

## Behaviour at commit 4f668420

For a table of 64 MB or more, the planner can choose to aggregate on all planners; `EXPLAIN` then shows
`AGGREGATE ON ALL PLANNERS`. Each planner reads some of the query's files, joins them with small inputs
that are sent along, and returns partial `count`, `sum`, `avg`, `min` and `max` results. The work of a
planner that fails or is late runs again elsewhere, and counts once.

The planner that received the query does all the work if the others cannot read the same files, or if
a sent input or a partial result exceeds 32 MB.
