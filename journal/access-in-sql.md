# Access in SQL

## Problem

Accounts could be changed only with commands on a planner's host. A BI tool had to read everything under one account. Thirty members of a role with `concurrent_queries: 2` ran thirty queries.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Transactions | Commit each statement at once, and refuse it in a block. Drivers open blocks implicitly, so scripts would fail | A session keeps its edits, and commits them with its views in one catalog entry. The author's rights are checked again then |
| `ON ALL TABLES IN SCHEMA` | Store the existing grant on a schema. That covers future tables, which PostgreSQL's statement does not | One grant per present table, and `SELECT ON SCHEMA` for the wider meaning |
| A view's owner grants | Grants belong to names. An owner could grant a name, drop the view, and read another user's later view | Only administrators grant |
| A tool's account | `GRANT user TO tool` needs one statement per person, and in PostgreSQL passes on their rights | That form without inheritance, and `IMPERSONATE ON ROLE` |
| The owner of what is created under `SET ROLE` to a role | The first version kept the actor's account. An administrator who tested a role then read their own views with the role's narrower grants, and got a false 42501; and a team's objects still depended on one person | The role, with an id derived from its name. That is safe because a role that owns something cannot be dropped |
| Dropping an owner | The first version allowed it, which silently stopped the refreshes of materialized views | Refused inside the catalog transaction, against the objects that it leaves. `user remove` still accepts the owner of plain views, which fail visibly |
| A command that a paused planner has delayed | The first version left the commands' revision alone, so a delayed `user alter --grant` undid a `REVOKE` | Every commit of such statements writes a new revision, even if it changes nothing else. So does the refusal of an unknown name |
| A user's grants | One set per user, copied from its roles. `ON ALL TABLES` can give a role 100,000 grants, which each member copied at every change, and which each listed table scanned for column grants | Members share their roles' sorted sets |
| `set_config('role')` | Allowed in PostgreSQL. Any query or view could then leave the role | Refused |
| A team's limit | A share per planner wastes slots, and cannot be below the number of planners. A Raft entry per query needs a disk write | Each planner reports its whole demand to one member, which gives free slots to the earliest queries. A report replaces the previous one, so nothing needs recovery |

`DROP USER` and `CREATE USER` of one name in a transaction would have kept the account's id, because the catalog compared only the first and the last state. It now follows the names through each edit.

## Cost

Single runs through psql, with three planners on four cores of a busy machine, 5,000 tables, and PostgreSQL 18 on the same cores:

| | Shunter | PostgreSQL |
|---|---|---|
| 600 users in one transaction | 9.0 s | 2.2 s |
| 5,000 grants in one transaction | 14.5 s | 0.6 s |
| `GRANT ON ALL TABLES` | 0.24 s | 0.18 s |
| `table_privileges`, `\dp`, `pg_dump --schema-only` | 0.08, 0.25, 1.1 s | 0.06, 0.09, 0.4 s |
| 50 users, each committed | 12.5 s | 0.23 s |

The last gap was the largest; see [the latency of a commit](catalog-commit-latency.md). Each statement of a transaction awaited two majority rounds. It now awaits one.

Each `GRANT` also copied all grants of its grantee, at the statement and again at the commit. Consecutive ones now edit one set (`AccountDraft`). `DROP SCHEMA ... CASCADE` rebuilt the session's catalog for each view, and now drops all at once.
Through pgJDBC, with three planners in the client's process on four cores, 5,000 views, and a load average above 200, so that only large ratios mean much:

| One transaction, with its commit | Before | After |
|---|---|---|
| 5,000 grants, first and second run | 6.9, 8.2 s | 4.7, 1.2 s |
| 5,000 revocations | 7.0, 6.1 s | 3.1, 1.5 s |
| `DROP SCHEMA ... CASCADE` | 36.7 s | 0.8 s |

The majority round of each statement stays: without it, a statement would still succeed after its author's rights were revoked. `CREATE VIEW` still rebuilds the session's catalog, which took 10 to 13 ms per view here.

Queries of users without a team limit send nothing new. With one, a look-up through a planner other than the coordinator took 8.6 to 9.2 ms instead of 4.1 to 4.9 ms (three alternating runs of one client).
24 clients on three planners with a limit of 2 completed 24 queries of 50 ms per second, of at most 40.
