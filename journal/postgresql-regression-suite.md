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
