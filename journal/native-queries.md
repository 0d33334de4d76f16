# Native queries

## Problem

A shortest route of seven hops exceeded a 15 s timeout as recursive SQL (measured on 37bdf6f0), and neither `uniqCombined` nor `similarity` could be called.
A pass-through function must not become a way to write, to bypass grants, or to change what other queries on a pooled connection return.

## Its place in a plan

| Option | Verdict |
|---|---|
| A table function that the executor evaluates | It would need its own queueing, cancellation and outage handling |
| A new plan node | Every exhaustive switch over the IR changes, for a leaf that behaves like a scan |
| **A scan whose table handle holds the text and the arguments** | Chosen. It becomes a `Remote` like any scan. The template's list of tables omits it, so no catalog, probe or copy code meets the handle |

Its arguments are no expressions of the plan, so two executions would look equal to the statement merger. Such a fragment has no shape, and is never shared.

## Its snapshot

In PostgreSQL, the text could run in a savepoint of the statement's transaction. A rollback does not undo advisory locks or an extension's state, though, and the statement's other fragments would follow on that connection.
In ClickHouse and Neo4j, one state is proved from the tables that a fragment names, which are unknown here. So each call has its own session, and the rule is the same in all four engines.

## Only reads

- PostgreSQL's `READ ONLY` permits `pg_terminate_backend`, `pg_drop_replication_slot` and `dblink_exec`, and the account of a feed has `REPLICATION`.
  The first version refused only volatile built-in and C functions, to keep user-defined ones usable. That left two ways to write: a PL/pgSQL function that logs through `dblink_exec`, and `crosstab`, which is stable but runs a SQL text that can be concatenated.
  Now every volatile function is refused, and every stable set-returning C function. The remedy, `STABLE`, is the owner's statement that a function only reads. Names are searched in the text, which over-approximates and needs no parser.
- `DISCARD ALL` would drop the connection's prepared statements and settings, and keep an extension's state. Closing costs one login, and a pooler closes its server connection because the transaction is open.
- MongoDB has no read-only mode for a command. A snapshot read refuses `$out`, but a standalone server has none. A stage after the user's last one works everywhere.
- Neo4j's access mode permits procedures of the mode DBMS and `LOAD CSV`. `EXPLAIN` reports both, for one more round trip.
- Two guesses were wrong. ClickHouse accepts `SETTINGS readonly = 0` in a subquery, so the enclosing `SELECT` is what excludes a write there. And the plan of the seven-hop query exceeded the 32 levels that the Bolt reader accepted.
- ClickHouse's `readonly = 2`, which generated statements use, permits `url`, `file`, `jdbc` and `executable`. A native query runs with `readonly = 1`, unless the profile forbids that change.
- `generateSerialID` increments a counter in Keeper, and its source has no check of `readonly` (read, not run). No setting disables it, so its name is searched in the text, after decoding the escapes of quoted names.
- A grant alone would let an administrator read what the operator has excluded, so the backend also needs `native_queries`.

A separate backend account for native queries would be stricter than all of these. It needs a second pool and health check for each backend, and was not built.
