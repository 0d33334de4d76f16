# Prices of expressions

The figures were measured on commit `37bdf6f0`.

## Problem

`WorkCounter` charged nothing for a projection, and priced a percentile as a sum. The regression then attributed their time to the aggregate above:
after 67 analysts' queries, Shunter's own `aggregated_row` was 309 ns, against a prior of 20. A logarithm of 301,000 numerics was predicted at 108 ms, and took 2,775.

## Options

| Option | Verdict |
|---|---|
| A feature per class of function, learned for each site | Rejected on paper: it changes the stored formats, and no probe would measure those features before a first run |
| Fixed weights, in units of the site's `scanned_row` | Chosen. A site that is slow per row is taken to be slow per function |

## Weights

| Expression | Scanned rows | Basis |
|---|---|---|
| Comparisons and fixed-width arithmetic | 0 | |
| Calendar functions | 0.25 | A guess. As functions of text they counted 2, which made the search pull a table for five `extract` calls |
| Functions of text | 2 | As before, but now also in projections and in Shunter |
| Numeric division | 6 | ClickHouse: about 200 ns, against 20 to 40 for a row |
| Formatting and parsing | 8 | A guess |
| Numeric logarithms, powers and roots | 200 | Shunter: about 8,000 ns |
| An ordered aggregate | One `sorted_row` per input row | |

A numeric division or average also counts as eight operators of its statement, because ClickHouse has to [analyze a long formula](clickhouse-expressions.md).
That overcharges PostgreSQL by about 0.4 ms.

With the weights, the logarithm was predicted at 397 ms, and took 2,250; that was on a model whose other costs had been learned without them. The gain in plans was not measured.

A filter that its backend cannot evaluate is charged too. Without that, `to_char(day, 'Dy') = 'Sun'` pulled 1.5 million rows instead of 1,094 groups.

## Tried, and not kept

| Change | Failed cases of `PlanSimulationTest` |
|---|---|
| A text counts as 2 transferred values, and JSON or an array as 6 | 5 |
| Also 24 ns of Shunter's CPU per received value, in predictions and in measured costs | 3 |
| Also up to twice the cost per row for hash tables of 2 million rows | 6 |

The counts include expected failures that passed. The simulated backends take their true costs from the same features, so each change moves every seed's course,
and the failures are bounds of fallbacks and convergence that few seeds miss. No gain on real engines was measured, for lack of a quiet machine.
