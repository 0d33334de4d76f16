# Temporary and saved tables

## Problem

Analysts could neither upload a list nor keep a result. Their workaround, views of `VALUES`, let one user fill the cluster's store of views.
Ibis, dbplyr, ADBC and pandas all failed with 25006. The tables had to come without writing to a backend, and without touching the path of a dashboard's query.

## How a write runs

| Option | Verdict |
|---|---|
| Write operators in the plan IR | Every rewrite, the search, the executor and each retry would have to know that a plan has an effect |
| Rewrite the statement's text to a `SELECT` | Loses assignment casts, the types of parameters, `DEFAULT`, and the positions of errors |
| Bind it to the query of its new values, and apply that result afterwards | Chosen |

A result is complete before anyone sees it, so it can be retried, spilled and placed like any other, and a statement never sees its own rows.
`UPDATE` and `DELETE` scan a hidden row number and sort by it. Defaults, checks and `RETURNING` are analyzed as projections of the table and applied to the written batches,
which is why `RETURNING` has no subqueries.

A table is a list of immutable segments. A savepoint is a reference to the lists, and a sweep frees the segments that no state can restore.
Small segments merge like a binary counter. Keys have no index that a rollback would have to undo: each segment has the sorted hashes of its keys in a bounded cache,
and only rows with equal hashes are compared.

## What other sessions can see

Templates and plans are cached for all sessions, so a table's handle has only its definition, a random id and its size as a power of two. A scan asks its session for the rows.
The tables belong to the in-process backend of the system views, which shares no statements, has no copies and is never probed.

The model names tables by schema and name, so one user's `ids` of 10 rows would have corrected the estimates for another's of a million. An experiment would also have run after the
session had changed or freed the rows. Keying the model by table id would fill its bounded tables with classes that never recur. So these queries are logged as diagnostic.
The cost: a dashboard that joins a materialized view to a backend keeps its predicted plan, and never explores.

A wrong assumption: that a session is one user. With `SET ROLE`, a BI tool's next user could read the previous one's temporary tables and views. Both now check their owner.

## Saved tables

| Option | Verdict |
|---|---|
| Serve the workspace as a lake backend | It has pruning and distribution, but finds files by listing, cannot show uncommitted rows, and reads no `interval` or unconstrained `numeric` exactly |
| Iceberg or Delta metadata | A second commit protocol, which cannot be atomic with views |
| File lists in the replicated catalog | Chosen. A file is one more kind of segment, so both kinds of table share all code for writes |

Rows stay local until the commit, which writes files of 16 MB of values, and then replaces the entries if their versions are unchanged. A transaction that only appended is moved onto the
newer version instead of failing. A file is read whole and its decoded columns are cached, which suits results, but not tables of many gigabytes.

Deleting files by age would lose data when a writer pauses between its upload and its commit. So a name has an epoch from the catalog, the cleaner advances the epoch before it deletes, and a
commit refuses an expired name. The first design stored a random directory in the catalog too. A cluster that was restored from a backup for a test would then have deleted the original's
newer files, so the directory is now the id of the Raft log.

A rename rewrites the text of dependent views. A new property of the dependency would have been simpler, but an earlier release ignores it, and would read whichever relation gets the old name.

## Speed

`\copy` of a million rows (bigint, int, 32 characters, numeric(12,2), timestamptz, date) into a temporary table, alternating with PostgreSQL 18 on 8 cores of an overloaded machine.
Measured on commit 37bdf6f0. Times are in ms, as the range of three runs; they show ratios at best.

| Version | CSV | Text | Binary | CSV with a primary key |
|---|---|---|---|---|
| First | 4,486-6,237 | 3,663-5,079 | 1,778-1,978 | 4,475-4,588 |
| PostgreSQL beside it | 1,546-1,817 | 1,153-1,450 | 635-957 | 2,062-2,366 |
| ISO dates bypass the general parser; no stream per cast | 1,900-2,264 | 1,280-1,750 | 1,393-1,636 | 1,698-1,908 |
| PostgreSQL beside it | 1,252-1,560 | 1,107-1,514 | 583-654 | 1,420-1,753 |
| Binary fields are appended without boxing | 2,066-2,842 | 1,577-2,024 | 702-872 | 1,594-1,938 |
| PostgreSQL beside it | 1,170-1,662 | 1,314-1,642 | 903-1,067 | 2,060-2,476 |

The general parser of dates took 43% of the first profile, and the stream 13%. Saving those rows with `CREATE TABLE AS` took 2.2 to 3.4 s (PostgreSQL 0.9 to 1.3 s).
A sum over the saved table took 169 to 268 ms at first, and 10 to 26 ms from the cache (PostgreSQL 69 to 125 ms).

pandas over psycopg 3 sends one `INSERT` per row. 100,000 rows took 49 s, since each waited for two rounds among the planners. Without the one for ownership they took 11 to 18 s.
With constants evaluated outside the engine they took 2.9 to 4.9 s, and on PostgreSQL 2.2 to 2.7 s.

## Files as users save them

Of 74 variants of one CSV file, 73 gave PostgreSQL's rows, or its message and line. Both refused the one with a null byte, with different messages.
Semicolons, blank lines and day-first dates are refused, not guessed: `COPY` has options for the first, and a guess about the others can load wrong rows.

The repetition had 72 variants. All gave PostgreSQL's rows, or an error where it gave one. One message differed, because fields were converted before they were counted; they are now counted first.
A short line or an impossible date gets a hint that names `DELIMITER` or `DateStyle`. `to_number` keeps the reference's result in the C locale, so the manual recommends `translate` for decimal commas.

## Timing with three planners

Three planners, the clients and PostgreSQL 18 shared four cores of a machine with a load average near 95. Times are in ms, as the range of runs that alternated with PostgreSQL, after one to warm up.

| Statement | Shunter | PostgreSQL |
|---|---|---|
| psql: `\copy` of a million rows, temporary | 1,485-1,947 | 1,116-1,382 |
| The same, saved | 2,197-3,141 | 1,256-1,388 |
| psql: `\copy` of 100 rows, saved | 62-125 | 1-13 |
| psql: `CREATE TABLE AS` of a million rows | 1,016-2,514 | 575-658 |
| psql: `UPDATE` of one of those rows | 563-810 | 67-73 |
| JDBC: a batch of 20,000 rows, saved | 877-1,211 | 148-242 |
| JDBC: `CREATE TABLE AS` of 500,000 rows | 681-1,063 | 785-841 |

The worst gap was a small commit, at 250 ms; see [catalog-commit-latency](catalog-commit-latency.md). These changes were measured one at a time:

| Change | Before | After | Kept |
|---|---|---|---|
| Encode four files at a time (a million rows, median of five alternating runs in one process) | 2,049 ms | 1,626 ms | Yes |
| Decode four files at a time (the same) | 420 ms | 546 ms | No. It also delayed `LIMIT` |
| A session's catalog in two layers, and cached descriptions (a transaction with one table and 40 comments, single runs) | 990 ms beside 400 tables | 240 ms beside 2,000 | Yes |

Before the last, every statement of a writing transaction described all tables again.
