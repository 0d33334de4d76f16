# The wire clients against their servers' documentation

Superseded by [postgresql-definitions](postgresql-definitions.md) as to rewritten tables, and by [clickhouse-semantics](clickhouse-semantics.md) as to ClickHouse's settings.

## Problem

The PostgreSQL, ClickHouse and Neo4j connectors have their own clients, and the tests meet one version of
each server with default settings. So the code was read against what those systems document. Sources that
were opened: PostgreSQL's manual on MVCC caveats, ClickHouse's HTTP interface page and its `MergeTreeSink`,
the Neo4j drivers' pages on expired authorization, and Ratis's tuning notes and its discussion of the
corruption policy. The other rows rest on recalled documentation, and on tests where the table says so.

## Mismatches

| System | Behaviour | Effect before the fix | Fix |
|---|---|---|---|
| PostgreSQL | `TRUNCATE` and rewrites are not MVCC-safe | A transaction read a reloaded table as empty. The window is the whole reload, because the snapshot is taken before the wait for the lock | See below |
| PostgreSQL | A role can set `default_transaction_isolation` | The same for single statements | Set on connecting |
| PostgreSQL | A lock request queues behind waiting DDL | Two connections of one session and a `TRUNCATE` between them deadlocked unseen, and blocked the table until the 10-minute timeout. The reading missed it; a reload loop beside four readers hung at once | `lock_timeout` in such transactions, then a retry on one connection |
| ClickHouse | Replicated tables number blocks per partition | Replacing a partition by as many rows could leave the change token equal, and a zone map stale | Tokens per partition; unit test only, as the sandbox has no Keeper |
| ClickHouse | `system.parts.path` is empty for a part that is being deleted | An internal error | Ignored; not reproduced |
| ClickHouse | A profile can set the old analyzer, `prefer_column_name_to_alias`, `apply_deleted_mask`, approximate counts and others | Other semantics than the generated SQL assumes | Seven more required settings |
| ClickHouse | `optimize_rewrite_aggregate_function_with_if` | `sum(CASE WHEN c THEN NULL ELSE x END)` skipped the rows on which `c` is NULL. Found by random queries | Turned off |
| HTTP | A body without a length ends with the connection, and HttpCore also ends the headers there | A response that was cut inside its headers was an empty result. The reading missed it; a fault run found it | A response must be chunked or have a length; a test cuts at every byte |
| Neo4j | `AuthorizationExpired` means "reconnect" | One failed query per pooled connection under LDAP | Treated as a stale connection; unit test only |

**Rewritten tables.** `LOCK TABLE` before the snapshot prevents the fault, but a session does not know its
later tables, and materialized views cannot be locked. A check at the session's end costs a round trip and
is impossible once an aborted scan has closed its connection. So each statement of a transaction is bound,
which takes its locks; then a second portal compares `pg_class.relfilenode` under the snapshot with
`pg_relation_filenode`; and only then the statement runs. All of it is one pipeline.
In three alternating `pgbench` runs on a busy machine, the check took 0 to 0.09 ms more than `SELECT 1`. With the
table names as a parameter PostgreSQL planned it at every execution, for 0.17 ms, so they are in its text.

## No mismatch

| System | Compared |
|---|---|
| PostgreSQL client | Trust, password, MD5 and SCRAM (tested); notices and parameter reports in a result; errors after rows; cancel keys of any length; 53300, 57P0x and timeout codes; stale prepared statements; hot-standby conflicts; negative numeric scales |
| ClickHouse client | An error after status 200, as text or a cut stream (tested); blocks without rows; keep-alive expiry; limits of URL, form field and query size; `readonly` 1 and 2; overflow modes |
| Bolt client | Version ranges, `HELLO` and `LOGON`; chunks and keep-alive chunks; `PULL -1` has no further page; `FAILURE` after records; transaction timeouts; overload codes |
| `pgwire` | SSL and GSS requests, `NegotiateProtocolVersion`, skipping to Sync, empty queries, `PortalSuspended`, stray COPY messages. Not offered: direct TLS, protocol 3.2 and function calls; clients fall back or get an error |
| Ratis | Flushes stay synchronous; the write buffer holds the largest entry; a model is staged in chunks; `WARN_AND_RETURN` is safe only because a restarted node distrusts its log; purging up to the snapshot |

## S3, table formats and LDAP

A later reading covered the S3 client, the Iceberg and Delta Lake adapters, failover and LDAP. The sources that were
opened are the trackers of Unity Catalog, PyIceberg and iceberg-go; the rest is recalled documentation.

One mismatch: a REST catalog may refuse to list a namespace. It answers 403 for a restricted user, and some catalogs
answer 400 for the tables of a namespace that is not a leaf, or for the children of a flat one. Any of these
failed the discovery of the whole lake. Now the namespace is reported as unserved. The test uses a mock catalog.

No mismatch was found in S3's continuation tokens, empty pages, URL-encoded keys, `SlowDown`, cut bodies and ignored
`If-Match`; in Iceberg's bounds, name mappings and three kinds of deletes; in Delta's escaped paths and rounded
statistics; or in LDAP's anonymous bind with an empty password. Nested LDAP groups are not followed.

## Isolation levels of clients

A second query of a backend under REPEATABLE READ is refused. The clients of `ClientTest` never set that
level. Npgsql documents READ COMMITTED as its default, and Metabase's source picks READ UNCOMMITTED first.
`postgres_fdw` does use it, and a join of two foreign tables failed when tried. As there is no snapshot
across backends anyway, the refusal now applies per backend. Holding backend sessions for a client's
transaction would lift it, at the price of connection slots that idle clients hold.

## A full disk

On a 150 MB tmpfs, results, sorts and aggregates that outgrew the disk failed with a clear error and freed
their files, and 6,600 concurrent queries succeeded. But held cursors kept the disk 99% full, and the
observation log shares it; only its preallocated files kept the node in the cluster. Spill files now leave
512 MB free, or a quarter of a smaller disk.
