# Neo4j connector

## Snapshots

Superseded by [neo4j-snapshots](neo4j-snapshots.md).

Neo4j reads committed data and has no snapshot, so even one `sum` can see half of a transfer.

| Option | Verdict |
|---|---|
| Read the last transaction id before and after | Two more round trips per statement. Also unsound alone: a transaction gets its id before it is applied, so it can become visible between two equal readings |
| Run twice and compare the rows | Succeeds beside a writer of other labels, but a writer that toggles values can tear both runs alike. Rejected as unsound |
| A declared version column | Only for append-only data; not built |
| **Bookmarks** | Chosen |

The server's `TransactionIdTracker` returns the last *committed* id in a bookmark, and makes a
statement that carries a bookmark wait until that id is *applied* without gaps. So equal bookmarks
before and after prove one state, and on a quiet database the check is free.

The first version missed one case: a LIMIT in Shunter aborts a statement, whose final bookmark then
never arrives, and its rows were returned unverified. Such a session now ends with one more
statement that compares the bookmark.

The price is that any commit invalidates a read. Beside a writer that pauses 5 ms between commits, a
sum over 2,000 nodes was right every time and succeeded in at least 297 of 300 runs (the test's
bound). A read that is longer than every pause never succeeds. The target of 99% beside a
continuous writer is therefore met only for short reads.

## Own Bolt client

Cancelling must return at once even if the server is frozen, and TLS settings and pooling should be
those of the other connectors. With a plain socket, `close` does the first, and `sql-common` the
rest. A read-only client needs four request messages. The official driver remains in the sandbox and
the tests, as an independent check.

Medians in ms, alternating, scale 1, on a machine with a load of 60-100 on 32 cores, so only the
ratios mean anything. Each cell lists three rounds after one of warm-up. The driver ran hand-written
Cypher without checks, with an unlimited fetch size.

| Query | Connector | Driver |
|---|---|---|
| Stops of one shipment | 2.2, 1.4, 1.0 | 3.7, 2.4, 2.6 |
| The same, joined with hubs | 1.0, 1.1, 0.6 | 2.4, 1.0, 1.9 |
| Scan of 500,000 stops | 1,732, 1,675, 1,509 | 1,610, 1,481, 1,405 |
| Grouping them | 1,161, 1,098, 1,104 | 675, 605, 926 |
| Counting them under an unindexed filter | 1,009, 694, 707 | 434, 421, 552 |

Look-ups add nothing, and the scan runs at 88-93% of the driver's rate.

## Exactness

Properties are untyped, and Cypher skips a value of another type where a scan would report it.
Validating a column once by a full scan would be stale after the next commit. Instead each property
is read through a `CASE` that divides by zero on a misfit, and Shunter then evaluates the operator
itself. The same device covers NaN and overflow, so no Cypher error has to be mapped to a SQLSTATE.
It costs 1.2-2.3x on operators that touch every row (the last two lines above), and nothing on
returned columns, which the decoder checks.

A checked property cannot use an index, so searches use the bare one. An index orders values by
type; reading its first and last entry, once per bookmark, finds a value of another type.

`numeric` is stored as a float, and computed as a scaled integer. Parameters have any scale, so each
execution translates the fragment again.

Cypher evaluates `OPTIONAL CALL`, `EXISTS` and a `MATCH` after `UNWIND` once per row. Without an index
on the inner key that is quadratic, so those joins are declined although they would be exact.

## Surprises

- Statements whose integer multiplication overflowed hung until their deadline. The server log
  showed that the error's message was null, most likely because the JVM had begun to throw a
  preallocated exception; the server then fails to encode the failure and sends nothing. Operands
  are now checked with a float estimate first, so Neo4j never sees an overflow.
- `label > 'Ａ'` (U+FF21) lost the rows with U+1F69A, although `ORDER BY` on the same data was right:
  Neo4j uses UTF-16 order in some comparisons. Ordered text is now checked for U+E000 to U+FFFF,
  unless it is compared with a constant below U+D800.
- A filter of 5,000 conjuncts was still being planned after 60 s. More than 64 operands are declined.

## Pushdown at commit 4f668420

Operators are pushed on booleans, integers, floats, `numeric` of up to 15 digits, text, dates and
timestamps. Columns of other types are only returned.

| Operator | Pushed |
|---|---|
| Filters | Comparisons, lists of any length, AND, OR, NOT, IS NULL, LIKE, ILIKE; up to 64 operands, and Shunter evaluates the other conditions |
| Expressions | Arithmetic except `numeric` division, `round`, CASE, `coalesce`, `greatest`, `least`, concatenation, `length`, `left`, `right`, `substring`, `trim`, adding intervals, `date_trunc`, `extract`, and casts between numbers and between dates and timestamps. Alternative `numeric` values must have one scale |
| Inner joins | Between tables, as one pattern. A join on a node's unique key or element id follows the relationship |
| Left, semi and anti joins, and joins with a sent table (`UNWIND`) or a derived table | If the inner side is a pattern that is joined on an indexed property or an element id |
| Aggregates | `count`, `sum`, `min`, `max`, `bool_and`, `bool_or`, with DISTINCT and FILTER; `avg` of floats, and otherwise as sum and count |
| Others | ORDER BY, LIMIT, OFFSET, UNION ALL. Not windows or full joins |

Range indexes on a single property are used, also within OR. The statement checks each value on which Cypher and
PostgreSQL could differ: another type, NaN, an overflow, a zero divisor, or ordered text with a
character from U+E000 to U+FFFF. If it meets one, Shunter runs the query again and evaluates the
operator itself.

## Cancellation and failures at commit 4f668420

Cancelling closes the connection, which terminates the transaction in Neo4j. Each statement also
carries its deadline as a transaction timeout, which Neo4j checks every
`db.transaction.monitor.check.interval` (2 s by default). A refused connection or login, and a
stream that is cut, raise HV00N. A server at its limit of threads or transactions raises 53000.
