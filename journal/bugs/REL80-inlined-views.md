# REL80, REL81 and REL82: inlined ClickHouse views

**Found by** independent testing of the ClickHouse connector's fixes. No release had these bugs.

**Symptom.** Under `readonly = 1`, a view over a table with a skipping index returned 0 rows instead of 69, or counted 200 instead of 100, if the table had a `MATERIALIZED` column (REL80).
Its condition on an indexed key column read 61 million rows instead of 520,000 (REL81). Discovery ran its subqueries, so DDL on other tables gave 42P01 or 40001 for seconds (REL82).

**Cause.** An attempt at REL4 replaced such a view by its query, and its tables by subqueries that hid the indexed columns behind `arrayJoin`.
A subquery cannot have a column that can be named but is not part of `*`. `arrayJoin` also stops the analysis of keys. ClickHouse validated each rewritten query, and evaluated its subqueries for that.

**Fix.** The rewriting is deleted, and a view is read by its name. An exact rewriting would have to repeat ClickHouse's resolution of names.

**Cost.** REL4 is open for every view under `readonly = 1`. Without the grant on `system.row_policies`, discovery still plans each view once, which evaluates its scalar subqueries.

**Test.** In `ClickHousePruningTest`: `resolvesMaterializedColumnsOfAViewAsAReadOnlyUser`, `prunesByAnIndexedKeyColumnBelowAViewAsAReadOnlyUser` and `discoversAViewWithoutRunningItsSubqueryAsAReadOnlyUser`.
