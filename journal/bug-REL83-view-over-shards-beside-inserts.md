# REL83: under readonly = 1, a view over shards gets 40001 beside inserts

**Found by** independent testing of the ClickHouse connector.

**Symptom.** Beside 12 inserts per second on two shards, 6 of 7 queries that read such a view once got 40001. 98c91eca answered 75 of 75, but gave wrong answers to queries with two reads.

**Cause.** Shards are read at different moments, so even one statement needs a pin. This user cannot send `additional_table_filters`, which alone reaches below a view.
An assertion precedes the scan, and the final reading of the parts cannot tell whether an insert came before or after a shard's read.

**Open.** No fix was tried in code. Accepting the answer could show a later insert on one shard without an earlier one on another. A pin inside the view's text needs the rewriting that [gave wrong answers](bug-REL80-inlined-views.md).
An insert on only one shard could be accepted if the view scans the table once, which discovery does not determine.

**Workarounds.** Query the `Distributed` table, use `readonly = 2`, or declare `version_columns` for the view.

**Test.** `ClickHouseClusterTest.readsAViewOverShardsBesideInsertsAsAReadOnlyUser` is an expected failure.
