# Conversions that hide an index

## Problem

A dialect converts a column to a canonical form, which the backend's optimizer may not match with an index. In the MySQL connector of `37bdf6f0`, that made
a top-N, a disjunction of equalities and a look-up of an enum read whole tables (PUB2002 to PUB2004). We searched the PostgreSQL and ClickHouse dialects for the same mistake.

`PostgresIndexUseTest` and `ClickHouseKeyUseTest` run equalities, lists, disjunctions, row lists, `IS NULL` and top-N queries on each type.
The first reads PostgreSQL's plan, and the second counts the rows that ClickHouse reads.

## Finds

| Column | Before | Change |
|---|---|---|
| ClickHouse, `Int128` and `UInt128` | Every query read all 60,000 rows | Compared and sorted in the stored type, as `UInt64` is. A literal goes through text, since ClickHouse reads a long one as a float |
| PostgreSQL, a domain of an enum | Every search was a sequential scan | `CASE WHEN true THEN x END` yields the base type without naming it, as `COALESCE` did, but is folded before indexes are matched |
| PostgreSQL, text under `POSIX`, `ucs_basic` or `pg_c_utf8` | Sorted under another bytewise collation than the index's | Sort keys, `min`, `max` and comparisons with a constant use the stored column |

Treating those three collations as needing no conversion was rejected on paper: PostgreSQL refuses to compare such a column with one under "C".

## What remains

- PostgreSQL matches no sort with an index on a domain of an enum, and nothing with one on an opaque column.
- ClickHouse orders UUIDs differently, and a `Bool` stores any byte, so their sort keys serve searches but no order. Nothing is pushed on 256-bit integers.
