# Running PostgreSQL's regression suite

Superseded by [collations](collations.md) as to explicit collations, and by [answers-check](answers-check.md) as to the back reference.

The project's own generators share their author's idea of SQL, so they missed rules that only
PostgreSQL's suite exercises. A script outside the repository replayed the files of version 18.6 on a
PostgreSQL backend, and sent each SELECT to that server and to a planner over it, under `learned`,
`pull` and `random`. It left out the files on administration, replication and privileges, and queries
of the catalog, the clock or random values. Transactions were flattened and temporary tables made permanent.

Of 14,496 queries, 177 first gave other rows and 3 an internal error. Most were backend types read as text.
These were the SQL layer's:

| Rule that was missing | Decision |
|---|---|
| An aggregate belongs to the innermost block whose columns it uses, also inside its subqueries | Those subqueries move to the owning block |
| Two select-list entries with one value are separate keys of grouping sets | The second gets its own column |
| `inf - inf` in a `RANGE` frame means unbounded | A `CASE` around the boundary, only if the offset can be infinite |
| An abbreviation can depend on the date and on the session's zone | Tables of the cases. Java's own short names were no use: it calls Riyadh `AST`, which PostgreSQL reads as Atlantic time. `MMT` is refused, since several zones used it |
| A `jsonb` subscript is a path step, not `->` | `#>`, except for a key with a letter, which backends push better as `->` |

Over 2,000 queries used a built-in that Shunter lacks and were told that it does not exist. A list of
PostgreSQL's names now turns those errors into 0A000.

After these changes and the backend's own types, 43 queries gave other rows and none an internal error.
Left as they are: ties in window orders and `DISTINCT ON`; columns with an explicit deterministic collation
([backend-types.md](backend-types.md)); the last digit of `cbrt` and `cosh`, which comes from the C library; a
backend's own overload of `concat`; and one back reference to a group in another branch of a regular
expression. About 20 queries succeed that PostgreSQL rejects, mostly for mixing collations.

## Second run

A new script sent 14,866 SELECTs of 171 files. 38 gave other rows, and none an internal error. Reading each
one, and testing each documented difference, found these faults:

| Fault | Decision |
|---|---|
| Two of the supposed ties were windows over a sorted subquery, whose order PostgreSQL keeps | That order breaks the window's ties wherever the frame has an equivalent in `ROWS` |
| `SELECT 1 a, 1 + x ... GROUP BY ROLLUP (a)` made every `1` NULL. The manual had blamed PostgreSQL | A key without columns stands only for its own entry |
| `a[2:3][1]` was a subscript of a slice; in PostgreSQL it is a slice of two dimensions | 0A000 |
| `TZ` printed the JDK's names, such as `MSK` for Minsk: 253 of 11,840 samples of the 2020s differed | Joda-Time keeps the zone database's names. 0A000 where its offset is not the JDK's |
| `allballs` implies UTC; `format_type` with a NULL modifier says `character` | Fixed |

After that 35 differ. 24 depend on an order that SQL leaves open, as judged by reading them; 3 on the C library's
last digit; 4 read comments, which Shunter's catalog lacks; 2 read `pg_locks` through a view; and 2 call a backend's
own overload of `concat`. 20 more have the same rows with ties in another order.

Valid queries that failed with another code than 0A000 fell from 1,494 to 91. Nearly all had used the suite's own functions
and types, whose names the connector now discovers. Of the 91, 33 name a schema or sequence that the script did not expose,
and 17 are unusual or extreme dates and intervals.

The JDK's zone database was 2026a and the server's newer, so Vancouver, Edmonton and Casablanca differed
from late 2026. Joda-Time's offsets would not help: they differed from both for Winnipeg and Havana.
