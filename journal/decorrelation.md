# Decorrelation

Superseded by [plan-space](plan-space.md) as to subqueries for the nearest rows.

## Problem

A correlated subquery that runs once per outer row is one backend statement per row. The planner can
place only joins, so subqueries must become joins, including those that one engine would just loop over.

## Options

| Method | Covers | Cost |
|---|---|---|
| Pull the correlated conjuncts up into the join | Equalities through anything, any condition through filters and joins | None: a plain join, which can be pushed down or bound |
| Domain join: join the distinct outer values into the subquery (Neumann and Kemper's method) | Everything but recursion and volatile functions | The outer input is needed twice |
| Apply: run the subquery for each row | Everything | A statement per row |

The domain join alone would be less code. It was not chosen, because the common `(SELECT count(*) ... WHERE
o.customer_id = c.customer_id)` would read `customers` twice and add a join across backends, and a second
rewrite would be needed to remove both again. The three are tried in the order of the table.

## Details that decide correctness

- **Empty groups.** A correlated aggregate is a left join to the grouped input, with `coalesce(count, 0)`.
  HAVING and the select list are applied above that join, so they see the 0.
- **Errors on other keys.** Pulling `k = outer.k` above `sum(a / b)` evaluates the division for all keys,
  also those that no outer row has. If anything on the way can fail, the domain join is used instead.
- **Unreached arms.** `CASE WHEN x <> 0 THEN (SELECT sum(y / x) ...)` is lazy in PostgreSQL, but a join is not.
  The arm's condition becomes the join condition (against 21000), and the outer references are NULL where
  it is false (against 22012).
- **Copy or share the outer input.** A copy can be pushed into a backend, whereas a shared relation is
  materialized in Shunter. But two copies of a LIMIT, a window or a floating-point sum may differ, and rows
  would silently lose their match. Those inputs are shared, and the others copied.
- **Equal but distinguishable values.** The domain merged 1.0 and 1.00, so `max(x + a)` had the wrong scale
  for one of them. A domain over such types also groups by the value's text.
- **Order of passes.** Filters and limits are pushed down before decorrelation, so that the copy has them.
  `ORDER BY ... LIMIT 10` moves below the joins of scalar subqueries, which then see 10 keys.

LATERAL top-N becomes `row_number() <= n` per key. For one fixed key a real top-N is added below the
window. Alone, in PostgreSQL 18 for a key with 499,547 of 1,000,000 rows, that gave 160, 155 and 87 ms
against 309, 302 and 198 ms (alternating, one worker, on a loaded machine).

## Evidence

A generator nests these constructs over tables of six or seven rows with NULLs and duplicates
(`NestedQueryGenerator`). Its prototype ran about 61,000 queries on the normalized plans directly, without a
difference that was Shunter's; [parser-and-binder.md](parser-and-binder.md) has PostgreSQL's. It missed the
faults under "unreached arms" and "equal but distinguishable values", because it has only integers and only
guarded divisions. Both were found by asking what each rewrite assumes, and are now in `subqueries.sql`.
