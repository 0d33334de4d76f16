# Access in SQL

## Problem

Accounts could be changed only with commands on a planner's host. A BI tool had to read everything under one account. Thirty members of a role with `concurrent_queries: 2` ran thirty queries.
One user's lists of ids filled the cluster's store of views.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Transactions | Commit each statement at once, and refuse it in a block. Drivers open blocks implicitly, so scripts would fail | A session keeps its edits, and commits them with its views in one catalog entry. The author's rights are checked again then |
| `ON ALL TABLES IN SCHEMA` | Store the existing grant on a schema. That covers future tables, which PostgreSQL's statement does not | One grant per present table, and `SELECT ON SCHEMA` for the wider meaning |
| A view's owner grants | Grants belong to names. An owner could grant a name, drop the view, and read another user's later view | Only administrators grant |
| A tool's account | `GRANT user TO tool` needs one statement per person, and in PostgreSQL passes on their rights | That form without inheritance, and `IMPERSONATE ON ROLE` |
| `set_config('role')` | Allowed in PostgreSQL. Any query or view could then leave the role | Refused |
| A team's limit | A share per planner wastes slots, and cannot be below the number of planners. A Raft entry per query needs a disk write | Each planner reports its whole demand to one member, which gives free slots to the earliest queries. A report replaces the previous one, so nothing needs recovery |

`DROP USER` and `CREATE USER` of one name in a transaction would have kept the account's id, because the catalog compared only the first and the last state. It now follows the names through each edit.

## Cost

Queries of users without a team limit send nothing new. The latency of a team's round trip was not measured.
