# LIM12: integer division on Neo4j missed a concurrent fraction (partly open)

**Found by.** A review of the code ([KA16](KA16-fraction-before-snapshot.md)).

**Symptom.** A fraction is stored after the first search, and removed before the second. The query's state has it, and `7 / 2` is 3.

**Cause.** Both searches read the current rows.

**Fix.** With the plugin, the session's snapshot id holds its log position. After the second search, the rows that have changed since are read as they were at that position.
A fraction there widens its column, and the query runs again. It also does if the log lacks a commit.

**Cost.** One procedure call per query with such a division; not measured. A commit that the plugin does not record now also repeats a query whose second search it overlaps.

**On real processes.** Beside a writer that stored and removed a fraction every few milliseconds, none of 371 answers over 60 tables was wrong, and none of 300 beside other updates failed.
The same load without the fix gave no wrong answer either, so only the connector's test shows the bug.

**Open.** Without the plugin no exact answer exists; KA16 has the proof and the failed attempt. A query that reads only copies has no snapshot id, and so no such check.

**Tests.** `Neo4jPluginTest.findsAFractionThatOnlyTheQuerysStateHas`. The test of that name in `Neo4jSnapshotTest` is an expected failure.
