# One snapshot in ClickHouse

Superseded by [clickhouse-snapshot-cuts](clickhouse-snapshot-cuts.md).

## Problem

ClickHouse has no transactions for readers. A plan with two statements can see an insert in only one.
Within a statement, `enable_shared_storage_snapshot_in_query` makes two scans of a table agree; a
server without that setting gets the treatment of two statements.

## The change token

| Candidate | Median ms | Verdict |
|---|---|---|
| `count()` | 0.9 | Misses mutations |
| `system.tables` totals | 1.4 | Changes with merges, and can return to an earlier value |
| `GROUP BY _part` | 1.6 | One table at a time; changes with merges |
| `system.parts`, aggregated | 2.0 | Right |
| `system.parts`, plain rows | 1.4 | Right; chosen |

A reading before and one after would add 2.8 ms to a 2 ms look-up. But the token (rows, highest block
number, mutation versions, the table's directory) never returns to an earlier value. So any earlier
reading serves as the first, sessions share the last, and a session that ran one statement needs
none.

## A wrong guess: the fallback is enough

The first version only detected changes, and left the rest to the retry with one statement. With a
continuous writer and a query of two scalar subqueries, the test failed within a second with 40001:
not every query has a plan with one statement.

Inserts get increasing block numbers, and `_block_number` can be filtered on. So a table that changed
recently is read up to the block number at the session's start. That is exact unless a merge mixed
earlier and later blocks, or an earlier block committed late; the final reading shows both. Pinning
part names instead would conflict with every merge. The same test then answered 100 of 100 queries,
under four policies. Quiet tables are not pinned, because pinning needs a fresh first reading.

## One statement over two tables

ClickHouse takes each table's snapshot separately, so such a statement is now verified too, for one shared
reading of `system.parts`. Doing only that would have failed every long join of two tables that receive
inserts, as some merge always mixes blocks before the end. Two observations avoid it:

- Only a merge *before* the statement takes its snapshots matters. The pin is now a condition on `_part`
  that throws on a part with both earlier and later blocks, so the final reading may ignore merges. For
  several statements that also needs block numbers in commit order, which plain `MergeTree` has.
- If one table changed and one statement read it, the moment of that read is a snapshot of all tables.

I had assumed that one reading of `system.parts` is one moment. It lists one table after another: beside a
writer that alternates between two tables without a pause, 76 of 694 reads saw a state that never existed.
The pins now count only if the reading equals the one before it, or if only one table has changed since then.
In the same test no read was wrong afterwards, but 64 of 122 got 40001; with 50 ms between pairs of inserts, all
1,106 succeeded.

## A second wrong guess: retries are enough

On two busy cores the test with a continuous writer still ran out of its 12 retries, because the time from
the pin to a statement's start had grown to the interval between merges. More retries only lower the odds.
The last attempt now merges all scans of a table into one shared relation, which is one statement under any
policy. The test class then passed three times of three on two cores shared with three busy loops.

## Errors from torn reads

Rows of two states can cause a division by zero or a 21000 that no single state would, and the error came
before the verification. The executor now verifies the cancelled sessions after such an error, for at most
2 s each. Running every failed query again was the alternative; it cannot tell a real error from a second
torn read.

## Tables without parts

For a view or a `Distributed` table, the first version always reported a conflict, which made such a
query fail for good. A checksum of the table would read all of it. Instead the session's own
statements run again at the end and must return the same rows, which doubles their cost and no more.

A view with `rand()` or a float sum never returns the same rows. So a view is first resolved to its tables,
through `EXPLAIN AST` at verification time, and is repeated only if one of them changed or has no token.

A query's only statement is not verified if it reads such a table. Repeating it would make every join of
two `Distributed` tables that receive inserts fail, and ClickHouse has no snapshot across shards to check.
