# Running PostgreSQL's regression suite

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

Left as they are: the last digit of `cbrt` and `cosh`, which comes from the C library; ties in window
orders; and queries that PostgreSQL rejects only because it cannot implement them.
