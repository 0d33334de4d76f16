# Our statements against hand-written ones

## Problem

The backends used 8.4 ms of CPU per query of the peak mix, and that sum limits the highest rate. I
listed each template's native statements, weighted their CPU by traffic, and compared the largest with
hand-written ones. The figures are from an 8-core VM at scale 1.

| Engine | Largest items, ms per query of the mix | Gap to the best statement |
|---|---|---|
| MongoDB | One report 2.3, two tiles 0.3 | Under 10% for `find`; see [parallel-ranges.md](parallel-ranges.md) |
| ClickHouse | 3 to 5 ms for each statement; look-ups by id 0.5 | A second statement after each look-up by id |
| Neo4j | One report 0.4, one tile 0.2, generated queries 0.2 | 30 to 65% went into sending records |
| SeaweedFS | 2.4 ms for each request; a range of months 0.16 | A listing of all 36 partitions |
| PostgreSQL | Two look-ups by customer 0.2 | None found in the text; no variants were timed |

## Method for the gains

One planner per build ran against the same engines. One client sent the same queries of one template
to each in turn, for three rounds after three of warm-up. Backend CPU includes health checks and
experiments. Builds also differ by other commits, which changed some plans, so the CPU of the engine
in question says more than the latency.

## Neo4j: one record instead of thousands

| Statement, server CPU in ms | Ours | Without checks | Ours as one list |
|---|---|---|---|
| 954 of 2,000 hubs | 8.3 | 8.3 | 4.5 |
| All hubs | 11.3 | | 4.0 |
| 200 hubs by key | 3.7 | | 3.0 |
| 10,094 of 20,000 lanes with a hub | 81 | 65 | 55 |
| 600 lanes by key | 8.9 | 8.1 | 5.8 |

I had suspected the `CASE` checks and the labels on both ends, but the records cost more. Sorting keys
changed nothing. `collect` needs a bound on memory. Always asking for a limited list would waste work
on each large result, and knows nothing of the rows' width. So the fragment's largest earlier result
decides, a literal `LIMIT` protects against a surprise, and an overflow repeats the statement as a stream.

| Neo4j's CPU per query, ms | Before | After |
|---|---|---|
| `exceptions_by_country` | 8.8, 10.3, 7.9 | 5.4, 5.3, 5.2 |
| `monthly_trade_flows`, with another plan | 103, 94, 98 | 75, 75, 58 |
| `orders_by_origin_region`, whose plan returns 12 rows | 3.8, 5.0, 3.4 | 4.8, 4.7, 3.6 |

A look-up of one node costs little more than `RETURN 1`. Of that, 18% is Neo4j's parsing of query
options and 23% the transaction, which the bookmark check needs.

## ClickHouse: no change token for a complete look-up

Superseded by [clickhouse-statements](clickhouse-statements.md#zone-maps-beside-writers).

A look-up through a zone map read `system.parts` afterwards, at 3.1 ms. An outdated map can only hide
rows, so a result that has every requested primary key value is complete.

| Latency / ClickHouse's CPU, ms | Before | After |
|---|---|---|
| `shipment_detail` | 14.7 / 10.2, 14.3 / 10.4, 15.1 / 10.6 | 11.9 / 6.9, 11.2 / 6.7, 11.8 / 7.4 |
| `longest_delays`, CPU only | 11.9, 10.6, 9.7 | 6.8, 7.1, 6.7 |

Eighteen more groups of settings, 150 interleaved runs each, moved the 4 to 5 ms of a small statement by
at most 10%. The best were the old analyzer (5 to 13%), whose semantics differ, and no `PREWHERE`,
which gained 8% on two statements and lost 17% on the third.

## The lake

| `customer_outstanding_balance`, ms | Latency | Planner CPU | SeaweedFS's CPU |
|---|---|---|---|
| Before | 33, 31, 30 | 15.5, 14.3, 13.7 | 35, 31, 30 |
| Listing the common prefix of a range's bounds | 16, 23, 25 | 15.0, 14.1, 14.9 | 15, 17, 19 |
| And the decoding changes | 16, 18, 18 | 10.7, 8.9, 8.9 | 18, 17, 18 |

The decoding changes were measured together: conditions on partition values are not repeated per
row, equalities run first, integers go straight into their array, and the HTTP client is the minimal one.
They cut the planner's CPU by 22% for `order_invoice_status` (7.0, 7.4, 6.8 to 5.5, 5.7, 5.3 ms), by
about 12% for `monthly_receivables` and `order_invoices_in_any_month`, and not measurably for
`invoice_by_number` and `invoiced_by_country`. The profile of a look-up is now flat: a quarter is the
kernel, and Snappy is 5%.

## Not done: MongoDB's driver

The driver had 7.5% of the planner's Java samples, spread over server selection, sessions, codec
registries that it builds for each command, and encoding. `runCommand` with raw documents would avoid
about a third, but sends `getMore` to any router. A client of our own would need discovery,
failover and every authentication mechanism, to save about 0.15 of 12 ms per query.

## The whole mix

One planner at 250 queries/s on the same VM, from an empty model, with 60 s of warm-up and 30 s
measured; three alternating runs without a wrong answer. The later build also has other changes to the planner.

| | `aafe066` | `a00c532` |
|---|---|---|
| p50, ms | 8.3, 7.6, 6.3 | 7.2, 6.7, 6.2 |
| p99, ms | 53, 52, 38 | 58, 50, 39 |
| p99.9, ms | 995, 902, 949 | 278, 242, 249 |
| MongoDB, CPU ms per query | 3.88, 3.54, 3.57 | 3.99, 4.02, 3.75 |
| ClickHouse | 2.25, 2.34, 2.13 | 1.96, 1.94, 1.91 |
| Neo4j | 1.55, 1.44, 1.36 | 1.28, 1.21, 1.07 |
| SeaweedFS | 1.57, 1.57, 1.45 | 1.21, 1.25, 1.19 |
| PostgreSQL | 0.97, 0.97, 0.86 | 1.06, 0.94, 0.94 |

Parallel ranges cost MongoDB about 7% more CPU, probably because the threads share physical cores.
The backends' sum fell by only 6%, since most statements already cost what their engine charges for any statement.
