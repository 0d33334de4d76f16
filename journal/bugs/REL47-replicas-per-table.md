# REL47: long ClickHouse queries got 40001 without a write

**Found by** independent testing of the fix of REL28.

**Symptom.** While a replica lacked one of two tables, long queries of both Distributed tables were restarted until they failed.

**Cause.** `ShardMonitor` kept one set of replicas per cluster, but ClickHouse chooses them per table. Probes of alternating tables looked like failovers.

**Fix.** Each table has its own monitor.

**Cost.** More probes; not measured.

**Test.** `ClickHouseReplicaTest.readsTwoTablesOfAClusterFromDifferentReplicas`.
