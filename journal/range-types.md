# Range types

## Problem

`valid @> date '2025-01-01'` on a `daterange` column got 0A000, because the column was opaque text.

## Options

| Option | Verdict |
|---|---|
| Keep the column opaque, and push its operators to PostgreSQL | A join with another backend or a constructed range would still fail, and so would the query under a plan that does not push |
| A boxed `Range` object | The spill format, the gateways' rows, copies, hashing and saved tables would each need a case for it |
| **The canonical text in UTC, as for `inet`** | Chosen. Those layers already carry strings. An operator that runs in Shunter parses its operands for each row |

Six concrete overloads for each operator would have accepted `int8range @> integer`, which PostgreSQL refuses, so signatures have `anyrange`.
`Type.containsKind` includes a range's bounds. That makes the existing checks for a dependence on the time zone, as in views, cover `tstzrange`.

`PostgresValueTest` found that a pushed `x <@ '(,)'` is true for a NULL `x`: PostgreSQL 17 and later simplify it while planning. The answer would have depended on the placement, so the pushed form tests for NULL.

Multiranges and a database's own range types remain opaque.

## Containment in a constant range

Only PostgreSQL evaluates range operators. `occurred_at <@ tsrange(...)` for one hour therefore read a whole MongoDB collection: 1,420 ms, against 32 for the two comparisons (scale 0.5, one run on a busy machine).
`RangeBounds` adds those comparisons, and keeps the containment, which decides exclusive bounds and empty ranges. A `numrange` gets none.
