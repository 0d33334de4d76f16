# Expression evaluation

## Problem

The same evaluator serves look-ups, where a batch has one row and the budget for the whole query is
0.5 ms, and reports, where it sees millions of rows. It must evaluate `AND`, `OR`, `CASE` and `COALESCE`
lazily per row, because `CASE WHEN n <> 0 THEN x / n END` must not fail. And every function's semantics
should be written once.

## Options

| Option | Verdict |
|---|---|
| Bytecode generation | Not built. Earlier measurements of Janino gave 6-8 ms per expression tree, and 2% of the traffic has a new template. |
| A boxed row interpreter only | Kept as the fallback and as the definition of every function. It costs 20-60 ns per call and row. |
| Vector kernels for everything | Not built: 650 overloads, of which reports use about twenty. |
| Kernels for the frequent operations, boxed loop for the rest | Chosen. |

A kernel may return null, which hands the batch to the boxed loop. So a kernel never needs the rare
cases: the decimal kernels give up on overflow, `extract` on an infinite timestamp.

A constant is a vector of size 1, read with `values[row & mask]` where the mask is 0. One loop then
serves column-column, column-constant and constant-constant, and a one-row batch allocates nothing for
broadcasting. Lazy operators pass a list of selected rows down; only column references gather.

`= ANY(array)` builds a hash set once per array, in a cache keyed weakly by the array's identity. The
compiled expression is shared between concurrent executions, so it cannot hold the set itself. Below 64
elements the set is rebuilt per batch, and below 64 comparisons there is no set.

## Measurements

Thread CPU time, best of five rounds, uniformly random data, all expressions in one JVM so that call
sites are megamorphic. The machine was heavily loaded: unchanged code varied by up to 60%
between the two runs.

| Expression | First version, ns/row | Now, ns/row | One-row batch, ns |
|---|---|---|---|
| `k + 1` | 1.3 | 1.3 | 33 |
| `a * (1 - b)`, numeric | 3.1 | 2.4 | 75 |
| `k < $1` | 6.4 | 2.4 | 56 |
| Filter by `k < $1`, gathering six columns | 11.3 | 7.5 | 118 |
| `k < $1 OR t = 'open'` | 17.3 | 8.4 | 91 |
| `CASE WHEN k < $1 THEN 1 ELSE 0 END` | 22.4 | 13.5 | 140 |
| `ts + interval '1 day'` | 21.6 | 6.0 | 88 |
| `a / b`, numeric, boxed | 164 | 112 | 117 |
| `extract(year FROM ts)` | 6.4 | 6.4 | 53 |
| `date_trunc('month', ts)` | 17 | 17 | 65 |
| `t LIKE '%cust%'` | 14 | 13 | 102 |
| `k = ANY($1)`, a million keys | 33 | 51 | 102 |

The surprise was that a comparison cost five times an overflow-checked addition. `Long.compare`
compiled to branches, and half of them were mispredicted. What each change gained:

- A sign-bit formula in place of `Long.compare`: 4 ns per row. It accounts for the whole gain of the
  filter, and for 4 ns of the next two.
- Unconditional stores with a counter that advances by 0 or 1, in `AND` and `OR`: 5 ns. The same in
  `CASE`: 5 ns, at the price of about 50 ns on a one-row batch.
- A kernel for a constant interval: 16 ns.
- Finding the leading base-10,000 digit of a dividend with long division: about 50 ns, within the noise
  of the boxed rows.

`CASE WHEN ... THEN amount ELSE 0 END` stays at 27 ns: its results have scales 2 and 0, which PostgreSQL
shows, so they cannot share one scaled-long vector.

## Bounds

Superseded by [isolation](isolation.md) as to cancellation and memory accounting.

The first version bounded each value (64 MiB) and each call's results (256 MiB). That missed
`concat(repeat(...), repeat(...), ...)`, whose arguments all exist before the call checks anything, and a
batch of 4,096 regular expression matches just under the per-value limit, which ignored cancellation for
over an hour in theory. Now one budget follows all live values of an evaluation, and the boxed loop polls
the cancellation token for each row. A cumulative budget without release was rejected, because 500 text
comparisons in one `OR` would have exceeded it.

## Numeric NaN and Infinity

Superseded by [numeric-nan](numeric-nan.md).

They are refused with 0A000. Representing them would turn every `(BigDecimal)` in the executor and the
connectors into a two-case switch, and only PostgreSQL backends can hold such values.
