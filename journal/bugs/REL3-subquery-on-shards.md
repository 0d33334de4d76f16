# REL3: a pushed subquery read each shard's own table

**Found by** independent testing of the relational connectors.

**Symptom.** `IN (subquery)` on a Distributed table counted 200 rows instead of 400.

**Cause.** ClickHouse pushes a plain `IN`, and a join with a bare Distributed table, to the shards, where a name means the shard's table. The filters that pin tables inside views reached the shards too.

**Fix.** Subqueries use `GLOBAL IN`. Every scan of a relation that does not store its rows is a subquery. A filter for a local table holds only where `shardNum()` is 0.

**Cost.** Not measured.

**Test.** `ClickHouseClusterTest.evaluatesSubqueriesAndJoinsOnTheConfiguredServer`.
