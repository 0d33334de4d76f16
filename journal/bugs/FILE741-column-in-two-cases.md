# FILE741: an append with `Amount` beside `amount` halved a total

**Found by** independent testing with real writers. Spark appended both spellings to one directory, and reads them as one column. `sum(amount)` was 30 instead of 60.

**Cause.** Columns are matched by exact name, and files with a writer's default names may have any columns.

**Fix.** An undeclared table is refused if two columns differ only in case and no file has both. A query that lists a new spelling causes a discovery.
Merging them was rejected: it would remove a column that views use, and let a grant on one read the other.

**Cost.** Such a table needs a declaration, with which it has both columns, as before; `check-config` then warns of them.

**Test.** `WriterOutputTest.refusesAColumnInTwoCases`.
