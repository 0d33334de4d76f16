# The emulated catalogs are compared with PostgreSQL's, row by row

**Problem.** ADBC returned raw bytes for dates, times, intervals and numerics, without an error. It recognizes a type by the name of its
receive function, and `pg_type` derived that name from the type's: `daterecv` instead of `date_recv`. The client tests covered only
the columns that those clients read.

## Options

| Option | Result |
|---|---|
| Correct the 13 names | Fixes one driver, and leaves the other derived columns unchecked |
| Ask a PostgreSQL backend for the built-in rows | A cluster need not have one, and its version is arbitrary |
| Constant rows in a resource, and a test that compares everything | Chosen |

`CatalogComparisonTest` creates the same objects behind Shunter and in PostgreSQL 18.6, reads all 66 emulated tables from both,
and replaces assigned OIDs by names. Each differing column, row or value must match a line of `catalog-differences.txt`, which gives
the reason, and each line must match a difference. The comparison takes 2 s.

The rewrite also corrected the OIDs and signatures of the I/O functions; `typalign`, `typstorage`, `typispreferred` and the modifier functions;
`attbyval`, `attalign`, `attstorage`, `attndims`; collations of columns and indexes; the names of primary keys; `character_octet_length`
and `interval_type`; and the types of settings. It added the missing columns of most tables, and `element_types`.

## Decisions

- **Details are on the table's handle** (`TableDetails`), so no other connector changed. Only PostgreSQL supplies them. ClickHouse's comments are not read.
- **`pg_get_expr(adbin, adrelid)` waits for locks.** With an exclusive lock on the table it exceeded a `lock_timeout`, so one migration would have stalled
  a backend's discovery. With the OID 0 it takes no lock, but cannot name columns. So generated columns are listed as ordinary ones.
- **A foreign key needs its referenced index,** through which pgJDBC joins. So unique constraints and referenced unique indexes are listed too.
- **A row has its relation's OID on the wire,** unless the client might not find that type: a partition, a system table, or a relation inside a view.
  asyncpg and ADBC then return named fields. Before, asyncpg failed on a row with an enum. A backend's composite type stays `record`.
- **Wrong guesses.** ADBC 0.11 cannot read a row from PostgreSQL itself, because it counts system columns, so that test has a literal expectation.
  Its query for a table's schema has no `ORDER BY`, and the order differed between the two servers.

## Cost

5,009 tables, nearly all with 8 columns, a foreign key, two defaults and two comments. Both versions ran alternately, on 11 shared cores at a load average of about 70.

| | 38670cd3 | Now |
|---|---|---|
| Look-up in a backend; median of 498 | 4.3 ms | 4.3 ms |
| One row of `pg_type`; medians of 13 from here | 3.8 ms | 10.4 ms |
| Scan of `pg_class` | 9.3 ms | 25.4 ms |
| Scan of `pg_attribute` | 21.6 ms | 37.3 ms |
| Scan of `information_schema.columns` | 19.5 ms | 59.4 ms |
| asyncpg's first query of an enum on a connection; 4 warm runs | 0.12 to 0.13 s | 0.69 to 0.88 s |
| `check-config`, whose discovery has three more statements; 3 runs | 2.4 to 3.0 s | 2.9 to 3.6 s |

asyncpg's query aggregates the fields of every composite type, which now includes every table. PostgreSQL takes 0.014 s through its indexes.
Sharing the constant values of rows, and resolving a key's columns only when needed, did not change that figure. It needed the look-ups below.

## Look-ups

`EXPLAIN ANALYZE` of asyncpg's query showed four scans each of `pg_attribute` and `pg_class`, and a recursive subquery that ran for each of 10,075 types.

| Option | Result |
|---|---|
| Cache each table's vectors per user and catalog version | Not built. It needs memory per user, and the joins would still process every row |
| Push key conditions to `SystemConnector`, and find their relations in `CatalogSnapshot` | Chosen. Bind joins then work as for any backend |

| Step, cumulative | asyncpg's query |
|---|---|
| Before | 670 ms |
| Look-ups, priors for the system tables, and rows that compute only the columns that are read | 620 ms. Wrong guess: this was expected to suffice |
| A selectivity for `column = ANY (array column)`; no row caps for system tables; an empty recursion for the rows that a `CASE` skips | 350 ms |
| Those rows share one run, since `Decorrelator` computes their guards before the `Apply`; the search tries no operators in `SystemConnector` | 61 ms |

Computing the guards in the binder failed, because `ProjectionLifter` moves them back into the subquery. While the search still tried pushed joins,
it scanned `pg_attribute` in the recursive term, probably because it had reached its step limit.

5,001 tables; medians of 21 alternating runs in ms, on 11 shared cores at a load average of about 70.

| | 38670cd3 | Before | Now |
|---|---|---|---|
| One row of `pg_type` by OID | 1.8 | 6.6 | 2.3 |
| One table's columns, by a join of four catalogs | 27.8 | 49.3 | 4.4 |
| One table's rows of `information_schema.columns` | 61.5 | 115.1 | 3.4 |
| Scan of `pg_type`, which has 10,000 more rows than in 38670cd3 | 2.0 | 7.8 | 8.0 |
| Scan of `pg_class` | 9.0 | 22.7 | 12.5 |
| Scan of `pg_attribute` | 24.0 | 39.9 | 22.6 |
| Scan of `information_schema.columns` | 23.4 | 59.4 | 31.1 |
| All tables' columns, by that join | 40.7 | 67.4 | 70.8 |
| asyncpg's first query of an enum on a connection | 174 | 978 | 81 |

asyncpg's recursive term still scans `pg_type` twice, since it joins by a disjunction. A look-up in `pg_type` still tests each built-in type and each enum.
