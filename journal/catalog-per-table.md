# Loading and refreshing definitions per table

## Problem

A planner read every definition of a backend at its start, every 30 s, and whenever a statement met an unknown name or a changed table.
A statement waited 3 s for that (10 s for samples), and took the timeout for "nothing has changed". Every cached template was keyed by one
catalog version. The checks of a PostgreSQL statement named each partition nine times.

Unless a section says otherwise, the figures were measured on commit `37bdf6f0`. They come from one run each, on 8 cores of a machine whose load average was 30 to 200. CPU times there are up to three times those of
a quiet machine, and elapsed times say little. The earlier version ran mostly under the lower loads.

| Case | Before | After |
|---|---|---|
| 100,000 PostgreSQL tables, `include: [orders]`: first answer; PostgreSQL's CPU | 33 s; 29 s | 7.2 s; 1.8 s |
| `ADD COLUMN` and `CREATE TABLE` under 8 clients: errors; longest wait | 17; 10.6 s (30,000 tables) | 0; 1.3 s (100,000 tables) |
| Live heap after the first answer | 99 MB (30,000) | 45 MB (100,000) |
| A template's next query after an unrelated `CREATE TABLE` | 3.4 times as long | 1.1 |
| PostgreSQL's CPU per look-up in 3,650 partitions, 1 and 16 clients | 15.7, 16.5 ms | 1.9, 1.7 ms |
| 1,000 MongoDB collections: first answer; a new collection and a wider value | 28 s; both fail for 40 s | 7.2 s; both served |
| 9,970 ClickHouse tables, 9,000 collections and 10,000 Neo4j labels together: first answers | None in 90 s (1 planner) | 17.7 to 19.5 s (3 planners), of which 17.2 s until `SELECT 1` |
| A new table or column in each of those three | 6 of 6 fail | Served in 0.5 to 1.7 s |
| A new lake table beside 100,000 files | 42P01 | Served in 0.05 s |

MongoDB had 9,000 collections, because it needs two files for each, and the machine allows 20,000 open files.

On this code, with PostgreSQL and one planner on 4 cores of a machine whose load average was about 90:

| Case | Result |
|---|---|
| 100,000 tables of 20 columns, no filter: first answer after the process starts, three starts | 4.7, 5.2 and 5.7 s, for 0.7 to 0.8 s of PostgreSQL's CPU; live heap 46 MB |
| The first query of another table; a misspelled column; a new table | 0.05 to 0.14 s; 0.09 s; 0.07 s |
| `\dt`; `\d` of one table (directly: 0.17 and 0.02 s) | 0.27 to 0.94 s; 0.15 to 0.73 s |
| Reading all 100,000 definitions | 34 s; live heap 314 MB. Each later change then takes 0.6 s, to rebuild the snapshot |
| 1,000 MongoDB collections: first answer | 3.9 s |

## Options for loading

| Option | Verdict |
|---|---|
| Read everything in pages, in the background, and named tables first | No change to the system catalogs, but each planner's start costs PostgreSQL 26 s of CPU and 350 MB of heap at 100,000 tables, and `\dt` would wait for 10,000 samples |
| Fail the analysis on an unread table, read it, and retry | Views' columns, reload checks and prepared statements analyze without that retry loop. A view over an unread table would be listed without columns |
| **List the names; a look-up in the snapshot reads a missing definition** | Chosen. Every caller is right without a change, and the listings that need only names ask for placeholders |

A snapshot holds only the loaded definitions, so a load rebuilds those and not the index of names. It remembers which later snapshot supplied
each table, so one analysis sees one definition. A listing has the names of keys and the targets of foreign keys: without them, `pg_class` would
need every definition for its index rows, and `\d` for "Referenced by". A function that a listing calls per row, such as `relnatts`, doubles its
read-ahead, which keeps 5,000 tables under 40 reads. Small backends are still read whole, so that probes and the warm-up find tables before the first query.

Reads overlap, and each name keeps the result of the read that started last. A read that finds new labels of an enum also reads the other
loaded tables of that enum, since two versions of one type cannot be compared.

## Templates

A template records its look-ups, with their results, and is valid in any catalog that agrees. A version number only skips the comparison.
Missing relations are recorded too, so a table that hides another in the search path invalidates it. Plans retain a connector's fragments, so
replacing a connector still discards them all.

## Polling

| Option | Verdict |
|---|---|
| No poll; a listing refreshes what is older than the interval | Drivers list types when they connect, and would wait for a lake's discovery |
| The leader sends definitions to the others | Handles are not serializable, and each planner verifies its own |
| The leader commits a digest of the definitions; another planner polls after it changes, or after a use | Built in `37bdf6f0`. Under load every planner still polled, and the digest omitted what only a handle holds |
| **The leader commits a new revision after any change; another planner polls only then, and reads its used tables by name** | Chosen. The leader compares tables by `equals`, so no change needs a stable text |

Every planner polls until a revision is stored, which covers an upgrade and a backend that the leader lacks. A leader that cannot reach the backend
leaves the others' listings outdated until one of their queries meets a change.

`37bdf6f0` also paused for 100 times a poll's duration while idle. That is gone, since only one planner polls, and `refresh_interval` should mean what it says.

## Connectors that cannot read by name

`37bdf6f0` ran a discovery for each such read, up to three at once and without a pause. Now `readRelations` returns null, and the statement shares the poller's next discovery.

## The first read after a start

A query of a backend that has never been listed reads its own tables. Meanwhile it fails as soon as another backend that it needs is unreachable, with that backend's error
([HIST1590](bugs/HIST1590-outdated-error-after-an-outage-at-the-start.md)).

## Partitions

Passing the partitions as a parameter would stop the eviction of prepared statements, but each statement would still hash their `pg_inherits` rows.
Above 32 sources, the version now names only the partitioned tables, which `ATTACH`, `DETACH` and `DROP` invalidate. Every statement waits for
attachments and checks the relations that it has locked, which takes two scans of `pg_locks`. The statement itself is not prepared, since
PostgreSQL's trial of a generic plan locks every partition.

| Partitions, 4 clients | None | 20 | 3,650 | 400 x 250 |
|---|---|---|---|---|
| PostgreSQL's CPU per look-up, ms | 0.27 | 0.9 to 1.0 | 1.3 | 2.5 to 3.9 |

The last column includes a poll or two probes, each of about 2 s, in a run of 5 s. The cost is constant, but 5 times that of a plain table.

On this code, a statement first runs a cheap query for exclusive locks, and waits for attachments only in a repetition. With one client, in single runs under a load average
near 90, that took a look-up from 0.88 to 0.77 ms (3,650 partitions), and from 1.42 to 1.23 ms (40 x 365). Both are 15 times a direct look-up, which misses the target of 10.
With 16 clients the ratio is 3 to 4.5. The check of the locked relations and the statement's own planning each take about a third of what is left.

## The lake

A read lists only the directories whose paths can give its names. In 3,596 comparisons over the lakes of the tests, it gave the discovery's table or reason each time.
A file with field ids still needs a whole listing, since any Iceberg table may own it. Beside 100,000 files, an unknown name now takes 0.01 to 0.03 s; a new table took 9 s.

A repeated look-up in those files lists them all. Replacing three regular expressions per path took it from 1.1 to 1.5 s to 0.96 to 1.4 s, under a load average near 100; `find` took 0.3 s.
The listing runs on one thread, and reads each file's attributes twice.

## Wrong guesses

- That a query for named relations is cheap once it has the names. The recursive query of types still scanned `pg_type`, 150 ms per read.
- That the check for detached children uses its index. With one large parent, PostgreSQL scanned all of `pg_inherits` for each locked leaf.
- That one unknown name need not refresh the others. A script that creates several tables, queries one and then lists them relied on it.
  A listing now waits for a poll once a query has met a new or dropped table.
- That loading three tables at the start, for the test query of a reload, is harmless. They were then probed.
- That probes do not grow with a table. They locked all 100,000 partitions, failed with 53000 and were repeated every 8 s.

## Left

- ClickHouse evaluates `system.tables` and `system.parts` for every table of a database before it applies the name: 40 ms of CPU
  per statement with 10,000 tables, against 7 ms. Each proof of a snapshot reads them.
- A Neo4j read lists all labels, and a MongoDB view's read all collections. A ClickHouse read fetches all definitions of the database, to find the tables with equal columns.
- A lake's poll lists all files, and a planner's start waits up to 10 s for it.
