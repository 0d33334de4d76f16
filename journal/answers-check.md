# A check of answers with new inputs

One planner with a plain configuration read PostgreSQL, ClickHouse under three users, a MongoDB replica set,
a MongoDB cluster of two shards, Neo4j and a directory. Each query ran under six policies.

## MongoDB

- **Decimal NaN and infinities** raised HV004. The decoder now returns them. Comparisons in the query
  language were already exact. Aggregation expressions are not: NaN is their smallest number. Guarding each
  operator was rejected for one condition per column, which fails the command at such a value, so that the
  query runs again with less pushed. A sort by a numeric gets the NaN key that doubles have, and no longer
  reads an index in order.
- **A fraction beyond the newest 100,000 documents** left the column `bigint`. The server now searches all new
  documents and returns one per widened column. Neo4j got the same search. Both end after 5 s. An unbounded
  scan at every planner's start would cost a huge backend more than the type is worth.
- **A value of another type in an index** was skipped until the next refresh. For inferred tables, the search
  now covers those types' ranges. A second command per query was the alternative. Declared tables keep the
  plain search, since an `$or` takes a look-up off MongoDB's fast path; we did not measure by how much.

## ClickHouse

`EXPLAIN` shows that a hidden row policy exists, but not which tables it reads: a scalar subquery appears as
its value. Refusing every such table would refuse ordinary tenant filters. A user without
`system.row_policies` now lists parts through the table, whose counts reflect the policy.

Not fixed: an insert that is dropped again from a table without a pin. The only trace is the server's counter
of statements other than `SELECT` and `INSERT`, which any DDL moves, so long queries would fail on a busy server.

## Others

- The matches of one regular expression in one value were not counted as memory.
- The lexer, `factorial` and the series of `exp` and `ln` had no cancellation check. Parsing or printing one
  numeric of 100,000 digits is still a single call into the JDK.
- `'a' ~ '$()|^\1'` is false in PostgreSQL although the first branch matches at the end: after a rejected
  candidate, its search does not resume at the end of the text. Shunter now does the same.
