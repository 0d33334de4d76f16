# Queries whose first run moved whole tables

## Problem

Of 24 queries that were written to find bad first plans, 11 took over 10 times a hand-written plan, mostly because the search lacked that plan.

## Changes

Transferred rows, on real engines at scale 0.02 without copies, under `prior` unless noted. The machine was too loaded for timings.
The queries are those of `TransferredRowsTest`, and each row depends on only the one change.

| Change | Query | Before | After |
|---|---|---|---|
| A batch always sends its keys | `LEFT JOIN ... ORDER BY ... LIMIT 50`, under `learned` | 70,000 | 875 (at scale 0.3) |
| The loop's body includes aggregates | `GROUP BY ... ORDER BY ... LIMIT 50` | 98,079 | 832 |
| | With `HAVING` | 70,043 | 4,127 |
| | `DISTINCT` | 99,927 | 8,805 |
| | Without `ORDER BY` | 70,043 | 144 |
| `min` and `max` as a first row | `max` of three tables | 118,022 | 1,660 |
| | `min` and `max` of two | 54,601 | 8,918 |
| Subqueries as parameters | Under `OR` | 20,002 | 3 |
| | `= ANY ((SELECT array_agg ...))` | 30,003 | 11 |
| | `LIKE (SELECT ...)` | 40,002 | 3 |

## Options

- **Groups.** A rewrite could select the first keys by a semi join, and then aggregate those. It reads the joins twice, needs a unique key, and fails with `HAVING`.
  The loop already supplies all ties of a sort key together, so with group keys as its order a batch holds whole groups. That needed no executor change.
- **Subqueries.** Extending the implied filters of bind joins would cover one kind of condition at a time, and one subquery per `OR`.
  An apply with one left row covers every condition and connector. It buffers the result, so it is a costed form. Plain comparisons keep their bind join.
  The cost model had to learn that an `OR` of indexed tests reads few rows; otherwise both forms cost the same within one backend.
- **Days.** A tile repeated the test of `x::date` beside its bounds, so MongoDB got the whole `OR` as `$expr`. Tiles now test only columns, for every connector.

## What failed

- The first version missed a subquery in the second operand of an `OR`: the binder joins it only with rows that reach it, for the sake of 21000.
  That condition cannot be told from a correlation after decorrelation, so the form is now built from the earlier plan.
- Under `prior`, a group key with an unknown number of values made the first batch the whole table: 69,943 rows, against 60,043 without a loop.
- A batch's keys were omitted only under a probed model, so a test under `prior` passed with the bug. `LargeTablePlanTest` sets the statistics.
