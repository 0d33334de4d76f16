# Differential testing

## Problem

Every answer must equal PostgreSQL's under every placement. Hand-written expectations only cover what
their author knows to be tricky, and a placement bug shows only when the search happens to choose it.

## Values: enumerate the registry

`ValueSemanticsTest` reads the list of overloads from the registry, so no function can be left out.
One PL/pgSQL function evaluates 2,000 expressions per round trip and catches their errors, which gives
about 50,000 comparisons a second. The functions were written from knowledge of PostgreSQL's behaviour
and then corrected by this test. The first run had 37 mismatches in 62,214 calls; the last wide run had
586,558 calls. What it found:

- `date_part` is not `extract` cast to a float. It adds whole and fractional parts in floating point, so
  `date_part('epoch', interval)` can end in `...789000005`.
- The scale of `power(numeric, integer)` depends on an estimate from the first sixteen digits.
- `min` and `max` keep the later of two equal values, except for `char(n)`.
- `regr_count` must not overflow where the other regression aggregates do.
- `to_char(9999::numeric, '9.99EEEE')` is `10.00e+03`.

Not copied: `to_char(integer, '99V99')` wraps around in PostgreSQL, and `to_char` of a float with more
digits than the type holds drops the text after the point. The samples avoid both.

Grouping the mismatches by function and showing two of each hid the `date_part` fault for two runs.

## Queries: make the answer unique

The generator's difficulty is not variety but determinism: a test that tolerates differences hides
faults, and one that reports legal differences is ignored. So results are compared as exact text, and
the generator avoids everything that SQL leaves open.

| Open in SQL | Avoided by |
|---|---|
| Which of 1.0 and 1.00, or 0 and -0, a group keeps | Keys that are not plain columns are rounded, or have 0 added |
| The order of float additions | Only plain columns are summed, and they hold short binary fractions, 2^400, NaN and infinities |
| Ties under `LIMIT`, `DISTINCT ON` and `row_number` | Sorting by all columns |
| Whether a failing expression is evaluated | Value kinds with forms that cannot overflow; failing forms only as the outermost select list |

Shrinking edits the tree of random decisions, not the SQL. Any tree generates a valid query, so the
shrinker needs no knowledge of scopes or types, and it is 20 lines long.

Half of the first generator's executions returned no rows. Drawing up to three times for a non-empty
reference result raised the non-empty share from 51% to 85%.

## What the queries found

| Fault | Where | First seen within |
|---|---|---|
| A partial aggregate without keys returned a row for empty input, which `count(DISTINCT constant)` above it counted | Planner | 2,000 queries |
| A constant key of `ROLLUP` was not NULL in the total row | Binder | 2,500 |
| A grouping expression inside `NULLIF` or under `NOT` was not recognized | Binder | 4,000 |
| DuckDB turns `-x >= 'NaN'` into `x <= 'NaN'` | Stand-in connector | 10,000 |
| DuckDB spreads one outer row's NULL to all rows of a correlated `NOT IN` if the subquery calls a volatile function, as the range guards do | Stand-in connector | 35,000 |
| A segmentation fault in DuckDB's `dense_rank`, not reproduced in isolation; it is no longer pushed | Stand-in connector | 100,000 |
| A subquery's constant is folded into the enclosing query and overflows although no row arrives | Rewrites | 80,000 |
| Neo4j's `rtrim` keeps one space of a stored text that has only spaces | Neo4j connector | 2,500 with 150 rows per table |
| ClickHouse rewrites `sum(CASE WHEN c THEN NULL ELSE x END)`, and loses the rows on which `c` is NULL | ClickHouse connector | 35,000 on real engines |

Five of the nine are engine faults that no reading of the engine's manual would have shown, and four
needed the `random` policy or a particular pushdown. 300 queries found nothing.

[lazy-templates.md](lazy-templates.md) has the fix for the folded constant. The fault in `rtrim` had survived
20,000 queries over 24 rows, probably because few rows held that value.

A wrong guess: after the binder's fix, constant keys of grouping sets still differed. There PostgreSQL is
the inconsistent one: `SELECT k, k ... GROUP BY CUBE (k)` with a constant `k` returns NULL in one column
and the value in the other. The generator no longer produces them.

With 5,000 rows per table (`shunter.differential.rows`), about 600 queries gave no new wrong answer. One
timed out under `bind`: a cross join whose other side PostgreSQL proves empty from a NOT NULL constraint.

## Sweeps

An engine's fault in one function needs one value to meet that function, which a sweep does faster than
chance: 3,416 queries applied each pushed function, comparison and pattern to a stored column of each type
in each backend, with a tenth of the values extreme. They took under a minute on both kinds of backend, and
found that ClickHouse's `intDiv` by a constant -1 returns the lowest `Int64` unchanged.

Further sweeps of 1,251 conditional aggregates, 2,200 queries aimed at the engines' optimizers and 789 over
Shunter's own operators found no new fault. 594 joins between columns of different types and backends found
that a stand-in shifted the key 1582-10-10, because DuckDB's driver converts through the Julian calendar.

12,000 look-ups from 400 templates, sent by 40 clients to backends with 4 connections so that statements are
shared, gave no wrong answer on stand-ins, where 31 were refused as overload. On real engines 31 differed too; the ten
that were inspected were the same refusals.

## Long runs

After the fixes above, except the one for `dense_rank`. Each run has its own seed, and so its own data;
each query is executed five times. They ran on 6 to 8 cores of a loaded machine, at 30 to 50 queries a second.

| Backends | Seed | Queries | Executions | Differences |
|---|---|---|---|---|
| Stand-ins | 600000 | 50,000 | 249,511 | 2 |
| Stand-ins | 700000 | 30,000 | 149,740 | 0 |
| Stand-ins | 800000 | 35,000 | 174,645 | 0 |
| All five real engines, before the last two DuckDB fixes | 400000 | 12,000 | 59,920 | 0 |

The reference rejected or timed out on 439 of the 230,000 stand-in texts, which were not compared. One
difference is the constant-folding fault, then open: an error where PostgreSQL returns no rows. In the other,
PostgreSQL 18.6 is wrong. With a primary key `id` from 1 to 30, it returns 31 rows here instead of 2,
and its plan has lost the condition `id = 7`:

```sql
SELECT b.x FROM c a
LEFT JOIN (SELECT DISTINCT 1 AS k FROM c) d ON a.id = d.k
JOIN (VALUES (7)) v ON a.id = v.column1
JOIN c b ON a.id = b.id
GROUP BY ROLLUP (b.x)
```

Later runs used 8-core VMs and 24 to 200 rows per table, while the search, the executor and the connectors
were being made faster. None of their differences came from that work.

| Commits | Backends | Queries | Differences |
|---|---|---|---|
| d7cc2d6 to e512e45 | Stand-ins | 64,000 | 0 |
| d7cc2d6 to e512e45 | Real engines | 85,000 | 3: `rtrim` twice, and ClickHouse's rewrite |
| c0aefd8 | Stand-ins, seed 18000000, 48 rows | 18,000 | 0 in 89,865 executions |
| c0aefd8 | Real engines, seeds 18500000 and 19000000, 48 and 120 rows | 32,000 | 0 in 159,677 executions |

## Running the tests

The tests in `dev.shunter.systemtest.sql` send each query to a real PostgreSQL 18 and to Shunter, and
compare column names, types, rows and SQLSTATEs. `bin/test` runs all of them, the last two as samples.

| Test | Queries | Policies |
|---|---|---|
| `SqlFileTest` | The [SQL files](../system-tests/src/test/resources/sql) over the freight schema | All six on stand-ins; `bind` and `random` on real engines |
| `TpchTest` | TPC-H's 22 at scale 0.01, with the tables in five backends | All six |
| `SqlLogicTest`, `-Dsqllogictest.stride=1` | Fifteen scripts of SQLite's public-domain sqllogictest: `select1` to `select5`, and the first of each of ten read-only directories, held in a PostgreSQL backend | `pull`, `push` |
| `NestedQueryTest`, `-Dnested.count=4000 -Dnested.seed=19000000` | Random joins, correlated subqueries, grouping, windows and set operations over five backends | `pull`, `bind`, `random` |

    ./mvnw -pl system-tests -am package -Dtest=SqlLogicTest -Dsqllogictest.stride=1

`FuzzTest` in the `sql` module mutates valid statements. Each must give a well-formed plan or an error
with a SQLSTATE.

The next two tests run in `bin/test` and start their own PostgreSQL.

`ValueSemanticsTest` evaluates every overload, cast and wire form on the awkward values in
[samples.txt](../system-tests/src/test/resources/dev/shunter/systemtest/semantics/samples.txt), in Shunter
and in PostgreSQL, and compares type, value and SQLSTATE. A new overload is covered as soon as it is
defined. `-Dshunter.semantics.combinations=2500` draws more arguments per overload.

`RandomQueryTest` generates queries over small freight tables with awkward data. Each runs under three
random placements and one other policy, and once more with other literals, on stand-ins and on real
engines. A mismatch is shrunk and printed as SQL, with bound parameters in `«»`. For a long run:

    ./mvnw -pl system-tests -am package -Dtest='RandomQueryTest#standins*' \
        -Dshunter.differential.queries=100000 -Dshunter.differential.seed=7 -Dshunter.differential.threads=8
