# REL4: a NULL constant emptied a table with a set index

**Found by** independent testing of the relational connectors.

**Symptom.** `status IN ('open', NULL)` returned no rows, also for other queries that shared its statement.

**Cause.** ClickHouse 26.7's `set` index drops every granule under a disjunction with a typed NULL.

**Fix.** Every statement disables skipping indexes. For a user who may not, the scan is below a `LIMIT`, which no condition passes, and each query verifies that no index was added.
The query condition cache is disabled too. A read-only user gets the `LIMIT` on every MergeTree table. Below it, key comparisons are repeated as `materialize(condition AND a random number)`:
the primary index sees through that, and no other statement has the same condition. The cache has no capacity in clickhouse-local, so the test compares plans. A view's own conditions still reach the cache.
A shard whose user is read-only ignores the settings, and table filters too. Discovery lists the ignored settings, each query verifies that list, and such a table gets the same `LIMIT`.
A view that enables indexes in its own `SETTINGS` gets the `LIMIT` for every user.

**Failed attempts.** For a read-only user, a view that names an indexed column was replaced by its query, which read that column through `arrayJoin`. That subquery changed how names and asterisks resolve,
and gave wrong answers in plain use (REL80). It also disabled pruning by keys (REL81), and its validation ran the views' subqueries (REL82). It was deleted. The wrapper that hides keys fails too: the `set` index sees through it.

**Open.** Under `readonly = 1`, a view's own conditions reach skipping indexes and projections. The view stays served, since most conditions prune correctly.

**Cost.** Look-ups that relied on a skipping index read the whole column, and for a read-only user the whole table. Below the `LIMIT`, there is no reading in key order, no pruning by a join's keys and no aggregation on shards. Not measured.

**Test.** `ClickHousePruningTest.findsEveryMatchingRow`, on the table, a Merge table, a Distributed table and a view, also as a read-only user. `ClickHouseGeneratedPruningTest` compares generated filters with a plain scan.
`neverRepeatsAConditionThatTheConditionCacheCouldAnswer`, and the three tests of read-only shards in `ClickHouseClusterTest`.
`ClickHousePruningTest.findsEveryRowThatMatchesAViewsOwnCondition` and `findsEveryMatchingRowOfAViewThatEnablesIndexes`. `findsEveryRowThatMatchesAViewsOwnConditionAsAReadOnlyUser` is an expected failure: a view's own condition still reaches the index, and selects 0 of 100 rows.

## Verdict

The text above describes 38670cd3. [Since then](../clickhouse-proofs.md): refuse the view, naming `readonly = 2` and the settings.
A view that keeps indexes [ignores all but text indexes](../verdict-review.md#clickhouse).

An unknown input can have a defective index, or a text search that needs its index. The options were:

| Option | Result |
|---|---|
| Find the text search with `EXPLAIN actions = 1`, and otherwise disable indexes | The plan shows a search in the main query, but not in a subquery of `IN` or a scalar one. Both gave 0 of 100 rows |
| Refuse every view with an unknown input, unless the profile disables indexes | Chosen in the end. It also refuses `merge()`, `cluster()`, parameterized views and views on shards, and names the `ALTER USER` |
| Refuse only a definer's view, and ignore the server's visible indexes by name for the others | Chosen first. It gave 0 of 100 rows for an index that only a table function reaches, and that the user cannot see |
| Serve `merge()` while no visible view has a definer | Not built. An unrelated new view would end the service of this one |

**Test.** `ClickHousePruningTest.servesAViewWithAConditionOnlyIfTheUserCanDisableIndexes` and `usesOnlyTextIndexesForTheConditionOfAView`. `servesAViewOverATableFunctionOnlyUnderAProfileWithoutIndexes` covers the refusal.

**Open** for an unknown view whose own `SETTINGS` enable indexes, which override the profile and the statement. Shunter can read neither that view's text nor its indexes' names,
so the only exact rule refuses every view of a table function under every profile. `findsEveryMatchingRowOfAnUnknownViewThatEnablesIndexes` is an expected failure.

## Plans of unknown views

On 26.7, none of `query_plan_optimize_primary_key`, `use_skip_indexes_for_disjunctions`, `use_skip_indexes_on_data_read` and `secondary_indices_enable_bulk_filtering` at 0 kept such a view from its index.
`EXPLAIN indexes = 1` shows the index, also in a subquery of `IN`. So a view with an unknown local input is not served if its plan has a skipping index other than a text index.

**Cost.** Each discovery plans such views, which evaluates their subqueries and raises the statement counter; not measured.

**Open** in a scalar subquery, on a shard, and until a discovery has the plan. `refusesAViewWhoseUnknownInputEnablesIndexes` covers the refusal, and the expected failure now uses a scalar subquery.
