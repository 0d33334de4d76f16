# Races around saved tables

A differential test against PostgreSQL 18 and concurrent sessions on three planners found these. `SavedTableTest` has a test for each.

| Problem | Cause | Change |
|---|---|---|
| A reader saw a view's hidden rows, by holding an uncommitted table or view with the name of one that the view's owner created later | The session's catalog resolves all names, also those in other users' views | Such a query gets 40001, as its commit would |
| After `pg_sleep`, a query returned rows that were written after a `REVOKE` | Only a query that can run again checked its grants at its end | Every run is checked, by `verifyAccess` |
| A reader got 40001 when its table was replaced while it waited | The retry compared the catalog with its version at the start of the run, not at the query's validation | The query keeps that version |
| Any catalog commit made the running queries of created tables run twice | They counted as system tables | They do not |
| `ON CONFLICT DO NOTHING` got 23505 beside a concurrent insert | The commit checked the keys like a plain `INSERT` | It gets 40001. The row count was already reported, so the commit cannot skip a row |
| A default or check changed its meaning with the writer's time zone, or failed after a rename | Only its text was stored | It keeps the context of its creation |
| An append of a million rows lost every race against a loop of single rows | Each try wrote all files again | Appends of 1 MB or more are written once: 20 MB instead of 220 MB, and 7 s instead of 17 s, when the loop ended |
| 40 writers of one table waited up to 40 s | All of them raced, and wrote a file for each try | A queue per planner and table: up to 17 s, and 2.9 files per commit |

Each figure is from one run of commit 37bdf6f0 on a busy machine.

Choosing the versions of saved tables at the start of a query would also have hidden the rows written after a revocation, but not those of backends.
Small appends still write a file per try: they merge the table's last files, and a try that merges would always lose against one that does not.

## Schedules, revocations, volumes and copies

| Problem | Options | Chosen |
|---|---|---|
| A user's commit got 40001 beside a scheduled refresh | Repeat the statement; let every refresh overwrite, which can undo a confirmed one | An entry also stores the version of its last unscheduled commit, and users' commits compare that one |
| A transaction could commit after its user lost the right to write | A majority round per statement, which is most of a batch's time | The commit checks the used rights again |
| A mount point without its volume took confirmed files | A marker that the first commit creates, which misses an unmounted first commit | The operator creates it |
| A cluster that starts from copied data directories has the original's log id, and deleted its files | A directory per process, which leaks at each restart; member addresses, which a copy can share | Claim files that the catalog lists; see `WorkspaceDirectory` |

A copy that runs while the original is stopped cannot be told from a moved cluster. It deletes the files that it no longer uses, unless the original has written a claim since.
