# Opening a view's barrier only with a proof

## Problem

A reader's comparison passed a [barrier](view-barriers.md) unless the view had something from a list of what can fail. Every test of that list found
another gap (USER22, 73, 82, 100 to 106, 121). Through each, `id = 9 AND salary > N` failed exactly if a hidden row matched.

## Options

1. **Longer lists of what can fail.** Tried repeatedly; a gap is a leak.
2. **Close a view after its first error.** Not built: that error has already answered, and a linear search needs only one.
3. **Errors as values**, raised above the barrier. Not built: no backend has them, and a failing *condition* leaves visibility undefined anyway (USER90).
4. **Lists of what cannot fail.** Chosen; a gap costs speed.

## Design

The reader sees only the error of the last run. So `BarrierCloser` rewrites each view as that run would, and `BarrierProof` checks everything that sees
a hidden row against `TotalOperators`, `TotalExpressions` and the connector's `ReadGuarantees`. The first run keeps its fast plan.

- That allowed the lifting of table functions to move to the second run, which removed the cost of USER120.
- The second run has an inner barrier below groupings, sorts and unions, and late reads apply to it. Without it, every monthly total
  over a join was closed, since PostgreSQL's last 30 years of timestamps cannot be decoded.
- A limit, or the reader's own error, could end the read of a closed view before its failing row. So its rows are materialized, above the
  total filters and aggregations, which the backend can still run.
- A closed view that reads a setting is refused, since the setting is the reader's filter. That refuses two views that earlier tests
  required to work (USER110); one of them leaked.

## Wrong guesses

- "A pushed comparison decodes nothing" holds only while it is pushed. A reader can make the backend reject a fragment, and the fallback
  kept the reader's plain comparison but dropped the view's `OR`. Such a backend now falls back to bare scans at once.
- It does not hold for the lake, whose scan decodes what it compares, and where any file can have a conflicting type.
- `ordered_at > now() - interval '30 days'` casts every row in a zone with transitions, which can overflow. Casting only the rows within 25 hours of the bound still let the reader's zone cause a rejection, so a query with a barrier now compares local times only.
- No filter is pushed "whatever its parameters"; see [USER133](bugs/USER133-rejected-filter-of-a-view.md).
- A closed look-up of a virtual column first counted as safe, as a closed inner view does. The test of USER82 showed the leak.

## Cost

Look-ups by a reader without table grants, on real engines at scale 0.3, in `Europe/Berlin`. Both versions ran alternately on the same servers, with equal
answers. Median (worst) of 7 in ms, at a load average of 60 on 32 cores.

| View | Barrier | 38670cd3 | Now |
|---|---|---|---|
| PostgreSQL, `status <> 'cancelled'` | open | 16 (123) | 15 (19) |
| PostgreSQL, `ordered_at > now() - interval` | open | 20 (23) | 12 (27) |
| PostgreSQL, a join | open | 22 (28) | 10 (26) |
| PostgreSQL, monthly totals over a join | open | 10 (23) | 11 (21) |
| PostgreSQL, `ordered_at + interval > now()` | closed | 14 (38) | 111 (187) |
| PostgreSQL, a difference of dates | closed | 47 (61) | 44 (58) |
| ClickHouse, a filter on text | open | 27 (59) | 23 (32) |
| ClickHouse joined with PostgreSQL | open | 51 (85) | 72 (213) |
| MongoDB, a filter, 600,000 rows | closed | 7 (9) | 2,017 (2,181) |
| Neo4j, a filter, 150,000 rows | closed | 8 (8) | 457 (503) |
| Lake, a filter on the partition | open | 19 (29) | 22 (26) |
| Lake, another filter | closed | 18 (30) | 79 (124) |
| USER120: a filter on a table function, then two joins | closed | 1,498 (2,487) | 68 (133) |

With `security_barrier = false`, the MongoDB look-up took 12 ms. A reader's own 22P02 in a join view with timestamps took 1.5 s instead of 0.24, in one run,
since any error that decoding might raise now starts the late reads.

## Left open

`TimeZone` can decide whether a closed view reaches a failing row (USER106). A fixed zone would change answers. Refusing would fail every closed view that compares a
local time with `now()`, to protect one time of one failing row, within a day of the view's bound.
[A later review](verdict-review.md#the-time-zone-of-a-closed-view) closed this, by a refusal outside UTC only.

A review of that refusal found that `pg_settings`, `pg_stat_activity` and `has_table_privilege(name, ...)` also let a reader's settings filter a closed view; they are refused now.
It had needlessly refused intervals of hours, `extract(epoch ...)`, functions with a named zone, literals with an offset, `concat` of dates, and outputs after a `WITH`.
`now() - interval '30 days'` stays refused. Serving it whenever its value equals that in UTC would be safe, but would fail for a month after each transition.
