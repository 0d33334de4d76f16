# MySQL and MariaDB on a JDBC base

**Problem.** MySQL's defaults differ from PostgreSQL's almost everywhere: collations ignore case, accents and trailing spaces, dates can be zero,
integers can be unsigned, and many errors are warnings. Answers must not depend on what is pushed.

The next three sections describe commit `37bdf6f0`, and their figures were measured there.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Driver | MariaDB Connector/J (LGPL), on a socket that Shunter owns, so that `cancel` never blocks | MySQL Connector/J is under the GPL. A wire client of our own would give the next engine no base |
| Text | Compare UTF-8 bytes, and add a condition on the stored column that the exact one implies | A `_bin` collation pads, and those that do not have different names in the two products. Bytes alone lose every index |
| Invalid dates | NULL, in every pushed expression too. A primary key with a date is then not unique | An error would make such tables unreadable |
| `TINYINT(1)` | `smallint` | `boolean` would turn 2 into true |
| Integer arithmetic | In `DECIMAL`, then `DIV 1`, which fails out of range | MariaDB 10.11 returns -2^63 for `0 - (-2^63)`, and an unsigned operand makes the result unsigned |
| Raising an error | `exp(1000 * condition)` | A warning arrives after the rows. Warnings remain as a second defence |
| Views | Refused | MariaDB does not list a view's tables, and MySQL lists only those that the user may see, so a MyISAM table could hide behind one |
| DDL | Lock the tables, then compare their definitions, in every transaction | Waiting for an error misses a changed type, engine or key |

## Wrong guesses

- **MySQL's `information_schema` is part of the snapshot.** `ALTER TABLE ... ENGINE = MyISAM` between two statements went unnoticed. The planned tables are now
  locked before the first read, and any later table is checked on another connection.
- **`table_name IN (...)` reads all names.** With 1,500 tables, on a busy machine, the three definition queries for two names took 24 ms on MySQL 8.0 and 11 ms on MariaDB.
  With an equality, they take 5 to 12 ms and 1 to 6 ms per table.
- **MariaDB keeps `ORDER BY id IS NULL, id` for a key**, and read all 900 rows for `LIMIT 3`. The dialect omits the test for a `NOT NULL` column.
- **Random queries found two wrong answers of the server.** MySQL 8.0.33 lost the filter of an `IN` subquery over a derived table. MySQL 8.0.33 and 9.6 return a constant date of a
  merged subquery for the unmatched rows of a left join. The `IN` is not pushed.
- **Refusing only computed dates was too narrow.** MySQL treats `CAST(1 AS SIGNED)`, and `id IS NULL` of a key, in the same way, so an anti join written as `WHERE flag IS NULL` lost its rows.
  An outer join's input with any computed column now gets a `LIMIT`, which makes the server materialize it.
- **The server caches the privileges on the current database.** MariaDB kept answering on pooled connections after a `REVOKE`, so connections now switch to `information_schema`.
- **It caches roles and global privileges too** (MY5). MariaDB kept reading after a revoked role or `SELECT ON *.*`, and MySQL after the latter if the user had no role.
  `SET ROLE` reloads both, so each transaction begins with it, in the same round trip, and so does each poll. It fails on a revoked role, and the connection is then replaced.
  Comparing `SHOW GRANTS` with that of the login was not built: it misses a revocation between the two. The statement's cost is not measured.
- **Two global settings of MariaDB changed answers.** `max_error_count = 0` hid the warning of a value over `max_allowed_packet`, which became NULL, and `system_versioning_asof` showed old rows.
  Sessions now reset both. MySQL lets only an administrator set the first, so such a server is refused.

MariaDB's subquery cache, and both products' pushdown of conditions into derived tables, are off as a precaution; no test failed with them on.

## Results

- On each of MySQL 8.0.33, MySQL 9.6 and MariaDB 10.11: 12,000 random queries without a wrong pushed answer, and 22,381 pushed calls of the exhaustive value suite without a mismatch.
- The peak mix with MySQL 9.6 as `sales`, at scale 0.1 and 20 queries/s with writers: 796 queries without an error, and 1,118 checked answers, none wrong.
- The connector has 1,335 lines with imports, and the base 935.

## Faults fixed before the first release

| Fault | Fix | Rejected |
|---|---|---|
| The driver buffered 16 rows outside the memory limit, and large blobs ended a planner | One row at a time, charged to the statement as the socket delivers it | A limit on the value's length in SQL, which refuses rows that fit |
| MariaDB casts a value over `max_allowed_packet` to NULL, and a `LIMIT` in Shunter never saw the warning | Blobs are selected without a cast; elsewhere such a NULL raises an error | `CONVERT(... USING binary)`, on paper: its declared length counts characters |
| A rejected certificate made two aborted handshakes per second, and MySQL blocks a host after 100 | The next login waits an eighth of the failure's age | A capped backoff, which reaches 100 within hours. A backoff after timeouts, which delays every recovery |
| A silent planner held metadata locks until the statement's timeout | `wait_timeout` of 10 s, and PostgreSQL's `TransactionHeartbeat`. It sends `COM_STMT_CLOSE`, which has no response and so can pass a result that is still being read | `SELECT 1`, before which the driver buffers the whole result |
| DDL on tables of two backends could deadlock through a query | `lock_wait_timeout` of 5 s, then a retry | Looking for waiting DDL, which needs the `PROCESS` privilege |
| A refused connection failed a whole shared statement, and the health check | An ordinary 53000; the check passes | |
| Disjunctions, enums, UUIDs, bits and unsigned sort keys used no index ([hidden indexes](hidden-indexes.md)) | Implied conditions through `AND` and `OR` for every type; stored sort keys | Joining enums by their stored form: with the labels `a` and `A`, MariaDB lost rows |
| Each query read three `information_schema` views per table | `SHOW CREATE TABLE` in the round trip of the lock, compared with its text at the last such read | |

### Invalid dates and indexes

A date such as 2024-02-31 is NULL in Shunter but sorts within the valid dates, so no index could serve `IS NULL`, `max` or a top-N of any date column.
Raising an error for such dates would allow all three, but would make whole columns unreadable, and only under some plans.

Instead, `ColumnProbe` searches the index in the query's snapshot: for NULL, for zero dates, and in the gap after each month between the minimum and the maximum.
If it finds none, the statement uses the stored column. That costs two round trips, and is skipped if an equality selects the rows through an index.

## Measured on this code

Four cores of a machine with a load average of 30 to 50, one planner, and a table of 500,000 rows. Each figure is the median of runs that alternate between pgJDBC to Shunter and Connector/J to MySQL 9.6.

| Query | Shunter, ms | Direct, ms |
|---|---|---|
| A look-up by key, or by a unique text | 4 to 8 | 0.5 to 0.8 |
| `ORDER BY created_at DESC LIMIT 10`; 291 ms on `37bdf6f0` | 8 to 9 | 0.7 |
| `LIKE 'user4242%'`, before and after its index condition | 282, then 5 | 1 |
| A count of one year, by an index | 44 to 50 | 13 |
| Grouping by 9,973 texts | 381 to 433 | 343 to 394 |
| All rows. psql took 1.5 s, and `mysql` 0.8 s | 1,500 | 650 to 780 |
| `ORDER BY email LIMIT 10` | 294 to 355 | 0.7 |

The last gap remains: that index ignores case, so it has another order than PostgreSQL.

A generator of filters, top-N queries, groups, joins and unions ran over 28 indexed columns of awkward values: five collations, enums, sets, unsigned and decimal extremes, bits, years and invalid dates.
It used three time zones and four policies. 7,854 queries on MySQL 9.6 and 7,775 on MariaDB 10.11 all had PostgreSQL's answer.

Not tried: copies, sent tables and window functions.
