# Rejected fragments

Superseded by [clickhouse-semantics](clickhouse-semantics.md#local-times) as to the example, which ClickHouse now evaluates.

## Problem

`prepareFragment` sees a template, not its values or the session's time zone. A connector that finds
at run time that it cannot be exact rejects the fragment. The first fallback had two steps: only
filters, then bare scans, both without keys.

Reading the documented limits together showed what that meant. pgJDBC sends the JVM's time zone, and
`date_trunc` of a `date` is a `timestamptz` function. So from most machines, a monthly report lost its
aggregation, a join lost its keys, and `WHERE customer_id = 7 AND date_trunc(...) > ...` read the
whole warehouse table, because one rejected conjunct dropped the other with it.

## Options

| Option | Verdict |
|---|---|
| Send the zone to the engine | Its time zone data and its rule for repeated local times may differ. Not exact |
| Rewrite `date_trunc(date)` to local time in `sql` | Wrong in zones that skipped a day (Pacific/Apia in 2011), and covers one function. Not built |
| Give `prepareFragment` the values | Exact for each conjunct, but key arrays and sent tables have no value at planning, so each connector would need a third, partly known mode. Not built |
| More steps in the planner | Chosen: no connector changes |

`PushdownLevel` has the steps. The first is taken only if the session is not in UTC and the backend's
fragments have a `timestamptz` function. It leaves the whole search in place, and a partial aggregate
groups by the column under a key that it may not compute.

## Result

Rows that left ClickHouse, of 75,000, with `TimeZone = 'Europe/Berlin'`. The old fallback's count
follows from its rule; the new one is from `EXPLAIN ANALYZE`.

| Query | Before | After |
|---|---|---|
| `sum(cost)` by `date_trunc('month', ship_date)` | 75,000 | 1,094 |
| `customer_id = 7` and a `date_trunc` condition | 75,000 | 14 |
| `customer_id = 7` and a product beyond 76 digits | 75,000 | 14 |

Each such execution still pays for the rejected attempt and a second search, because the level is not
remembered. A rejected value in a plain comparison still ends in a bare scan.

## Conjunctions above a connector's limit

Neo4j declines more than 64 operands, and the SQL dialects more than 256. The planner asked about each
conjunct alone, pushed them all, and then had no valid plan: the query failed with XX000. It now asks
about the conjunction as well, and halves it, equalities first, until it translates.

## The levels at commit 4f668420

A backend rejects a statement that it cannot evaluate exactly for one execution's values or time
zone. The query then runs again, with the next of these limits on that backend:

1. No expression that depends on the session's time zone. An aggregate groups by its column instead.
2. One table per statement, with its filters and the keys of bind joins.
3. Of those filters, only plain comparisons; then also no keys.
4. Bare scans.
