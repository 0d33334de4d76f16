# REL84: under readonly = 1, discovery took 32 statements per Distributed table

**Found by** independent testing of REL50's fix.

**Symptom.** With 30 Distributed tables, the first answer after a start took 22 s instead of the 0.7 s of 98c91eca. Six new tables gave 42P01, since a query waits only 3 s for a discovery.

**Cause.** Under random load balancing, 16 readings show whether statements reach several replicas. Each new table repeated them, although the choice belongs to the cluster.

**Fix.** In each discovery, the first new table of a cluster takes the 16 readings. Another one stops once it has seen the same replicas, and the same kind of choice. Nested tables and `remote()` share nothing.

**Cost.** If the sampled table is missing on a replica, another table's random choice can look stable, as it does when a replica is down during a discovery. Its pinned statements then get 40001 on the other replica, until a refresh reaches that one.

**Left.** Each new table still takes at least two statements on its shards, so a large batch of new tables can exceed the 3 s.

**Test.** `ClickHouseReplicaTest.samplesTheReplicasOfAClusterOncePerDiscovery`.
