# Rewrites as costed forms

## Problem

On 34 analysts' queries, hand-rewritten SQL was up to 17 times as fast as the query as written: a common table that was used twice,
an OR over two tables, `extract` around an indexed column, a lone `HAVING max`, and a sum of a product. The search contained none of those plans.

## Forms

| Option | Verdict |
|---|---|
| Always rewrite | Rejected without a run. An unselective OR then reads each table once per arm, and an inlined table is aggregated twice |
| Rules inside the search, with a memo of logical expressions | Not tried. The search works on one block's join graph, and these rewrites change the blocks |
| Whole equivalent plans, each searched, ranked together | Chosen. The search per outer row already worked so |

A form's number is the sum of its rewrites' flags, and is the last byte of a stored placement. 38670cd3 reads any such byte as "per row",
finds that the steps do not fit, and drops the placement. A rewrite applies to all its sites or none, so there are at most 16 forms.
The copies of one template are limited to 2,000 nodes.

The test of repeatability rejected every `sum` of a numeric, since its type has several spellings. Its value has only one, so exact sums and counts now pass.
The random policy drew the form with the fewest steps nearly always, because each step adds a penalty. It now draws the form first.

## Time ranges

| Option | Verdict |
|---|---|
| An inverse for each function and unit | Rejected: about 40 cases, times the casts and roundings that BI tools wrap around them |
| Prove that the expression is monotonic, and bisect with the expression itself | Chosen: about 15 evaluations per bound, when the parameters are bound |

Local time and `+ interval '1 month'` are not monotonic. Such steps add a margin of days, and the original condition stays.
A wrong first guess was that `to_char(x, 'YYYY-MM')` is monotonic: it omits the era, so 2026 BC matches too. Its range therefore also admits times before 1971 and after 2100.

## Effect

Real engines at scale 0.5, one planner, rows that the statements returned:

| Query | Before: the tables' rows | After |
|---|---|---|
| A customer's orders or one shipment, joined | 1,250,000 | 14 |

In the two-armed OR of large orders and costly shipments, the cost model still read all shipments for one arm, at 20 ms.
