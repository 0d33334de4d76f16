# Division, percentiles and window functions in ClickHouse

The figures were measured on commit `37bdf6f0`.

## Problem

One unsupported expression made Shunter pull a table. Of 38 analysts' queries on one ClickHouse table at scale 1, 25 moved 1.5 million rows or groups.
All figures are single runs on a busy machine, with ClickHouse 26.7.

## Numeric division

PostgreSQL chooses a quotient's scale per row: `16 - 4w`, where `w` follows from the weights and values of the operands' leading base-10,000 digits.
A sum of quotients depends on each row's rounding, so dividing at a fixed scale is wrong in the last digits.

`ClickHouseDivision` encodes an operand as `weight * 10000 + leading digit`. One integer division of the difference then gives `w`, including the comparison of the digits.
The quotient is an integer division with a power of ten from a constant array. It is kept at the largest possible scale, beside its display scale.

| Part, on 1.5 million rows and one thread | Option | ms |
|---|---|---|
| The scan alone | | 28 |
| An operand's leading digit | From its text | 78; used above 18 digits |
| | `roundDown` on powers of 10,000 | 33; chosen |
| | `log10` of a float | 29; rejected, inexact near 10^16 |
| The division | `Int128` | 89; chosen while the divisor has at most 17 digits |
| | `Int256` | 810 |

`round(a / b, n)` truncates the quotient to `n + 1` digits in 128 bits first. A result of 41 digits would otherwise be rounded in 256 bits; that alternative was not timed.

`avg(revenue / weight_kg)` by carrier takes 344 ms on one thread. Its text has 11 kB, and takes up to 45 ms to analyze, so a division [counts as eight operators](expression-costs.md).
Small statements therefore still return a sum and a count.

## Percentiles

| Option | ms | Verdict |
|---|---|---|
| `quantileExact` | 42 | Takes index `floor(f * n)`, where PostgreSQL takes `ceil(f * n) - 1` |
| `quantileExactInclusive` | 30 | Adds 1 before it takes the fraction, which can round differently |
| `arraySort(groupArray(x))` on decimals | 179 | Exact |
| The same on floats | 47 | Exact; chosen, with decimals sorted as their unscaled integers |

The sort of all groups runs on one thread, and their values stay in ClickHouse's memory. A memory error is a rejection, after which Shunter computes the percentile.

## Other additions

`lag`, `lead`, `first_value`, `last_value`, `nth_value`, `ntile`, `percent_rank` and `cume_dist`; `avg` of exact numbers; numeric `%`; `round` of a float and its cast to an integer;
a float as a group key; a time plus a number times an interval. A NaN or -0 key, a fraction of days or months, and equal extrema with different scales fail the statement, which is a rejection.

## Wrong guesses

- `rank()` does not ignore its frame in ClickHouse: under `ROWS`, peers got different ranks. The conformance suite found it.
- `throwIf` tests the value that is stored beside a NULL flag. So `x / nullif(y, 0)` on floats had always been rejected, and pulled the table. Guards now use `ifNull`.
- I expected large gains in time. Over loopback there are none, since Shunter's executor is about as fast. The gain is the transfer.

| Query, 1.5 million rows | Pulled, ms | Pushed, ms | Rows when pushed |
|---|---|---|---|
| `avg(a / b)` by carrier | 164 | 189 | 400 |
| Top 10 by `round(a / b, 2)` | 185 | 122 | 10 |
| `avg` of a timestamp difference | 205 | 87 | 400 |
| `percentile_disc` by carrier | 313 | 179 | 400 |
| An array of percentiles, one group | 87 | 335 | 1 |
| `lag` by lane | 262 | 136 | 1 |
| `ntile`, one partition | 416 | 547 | 4 |
| Buckets of a float | 126 | 60 | 127 |

## What stays in Shunter

A quotient of a quotient, logarithms and powers, `width_bucket`, `mode`, `corr` and regressions, `array_agg`, `string_agg`, `age`, casts of floats to numerics, and most formats of `to_char`.
Partial aggregation by the operand covers those whose operand has few values.

## Decimals beyond their declared precision

Since [PUB303](bugs/PUB303-decimal-beyond-its-precision.md), a column has the precision of its width. The quotient of two sums then needed 80 digits, and was no longer pushed.
A division already fails for an operand that exceeds its type. So it uses a column's declared type, and assumes fewer digits for a wide operand until the quotient fits.
