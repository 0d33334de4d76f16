# Review of the first release

Superseded by [view-barriers](view-barriers.md) as to views.

The limits in the docs, the connectors and the code's structure were read afresh, and each suspicion
was tried on a sandbox with real engines where that was possible.

## Documented limits that were faults

| Limit as documented | Fault | Change |
|---|---|---|
| Calendar functions outside UTC run in Shunter | The query also lost its other filters, its keys and its aggregation | [rejected-fragments.md](rejected-fragments.md) |
| Neo4j and the SQL dialects decline long conjunctions | The query failed with XX000; the connectors' tests bypass the planner | The same entry |
| Zone maps are built "in the background" | A full scan outside the budget, also with exploration off or paused | A connector offers a `MaintenanceTask`, which needs a permit and a connection slot |
| Queries continue if the audit file cannot be written | A full disk turned the audit off. Logback's appender hides the error | The statement fails with 58030. The log writes and rotates its own file |
| A view is no security barrier | `JOIN ... ON o.id = v.note::int` quoted values of omitted rows in its error, and `EXPLAIN ANALYZE` counted them | Without grants on the tables, such errors have no message text, and `EXPLAIN` is refused |
| A scalar subquery can raise 21000 for a row that is rejected later | Under a join that PostgreSQL answers, the outcome depended on the plan: 26 of 60 random plans failed | `ScalarSubqueryLifter` moves it above the joins; 0 of 60 fail |

A real barrier for views was considered: binding the view behind a `LIMIT NULL` whenever the query
has a condition that can fail. Integer overflow counts as safe to move, so `salary * 1000000 > 0`
would still reveal one bit per query, and fencing that too would cost every view its pushdown.

## Against the backends' documentation

| Backend | Mismatch | Evidence |
|---|---|---|
| ClickHouse | A multipart field holds 128 KiB by default, so a long statement with an external table failed, and became a bare scan. The text is now split into several `query` fields | Reproduced |
| ClickHouse | `read_overflow_mode_leaf`, `timeout_overflow_mode_leaf` and `distributed_group_by_no_merge` in a profile could make a `Distributed` table's result partial | Unit test only; no second server |
| PostgreSQL | `gin_fuzzy_search_limit` on a role or database drops rows silently | Test on PostgreSQL 18 |
| MongoDB | A router's error for an unreachable shard counted as a rejected fragment, and ended as HV000 instead of HV00N | Unit test only; no sharded cluster |
| Neo4j | Its thread and transaction limits counted as a rejected fragment, so an overloaded server was asked for larger scans. Now 53000 | Unit test only |
| S3 | 429, with which some compatible servers throttle, was not retried | Test on a mock |

Read without a finding: S3's paged and URL-encoded listings, Bolt's keep-alive chunks, PostgreSQL's
start-up, SCRAM and cancellation on both sides, and Ratis's entry and buffer limits. One wrong guess:
`ReplicatedMergeTree` numbers blocks per partition, which seemed to break the change token. The token
also compares row counts, so such an insert costs a retry, not an answer.

## Structure

- Three connectors each parsed PEM authorities, and only one accepted a byte order mark. They share
  `TlsTrust`, and the lake's `ca_file` is now `authority_file` like the others.
- The negation of a comparison was written twice, and is now on `ComparisonOperator`.
- The largest file has 419 lines, and a search for unreferenced members found one method and two
  SQLSTATEs. The other textual duplicates are option declarations, field lists and imports.

## Left as they are

Superseded by [mongodb-snapshots](mongodb-snapshots.md) and [lazy-templates](lazy-templates.md), and as to declared keys by [clickhouse-statements](clickhouse-statements.md),
[inferred-schemas](inferred-schemas.md) and [lake-snapshots](lake-snapshots.md).

- One command on a standalone MongoDB can see a concurrent write in part; that server has no snapshot.
- A scalar subquery still runs for rows that only a condition that can fail rejects, and an
  uncorrelated one in an unreached `CASE` arm. Both give an error, never a wrong row.
- Declared primary keys of ClickHouse, Neo4j and Parquet tables are trusted. None is declared by default.

## A fresh clone

As an ordinary user with an empty Maven repository, on 2 cores of a machine at a load average near
90: the build took 82 s and the demo 106 s. 32 of 50 templates changed placement, and 824 checked
answers were right. The falling latency in the demo's first 20 s is probably JIT compilation for the most part; the
comparison with the untrained model, which follows it, is what shows the learning.

`bin/test` then passed in that clone on 4 cores in 23 minutes, which include installing every engine
and client into an empty `.engines`.
