# REL40: a planner left a current failover host for a stale first host

**Found by** independent testing of the fix of KA24 in ClickHouse, and in Neo4j by a search for the same mistake.

**Symptom.** Seconds after the first host restarted, answers lost rows, showed deleted ones, or failed with 42P01.

**Cause.** Both policies took a lack of evidence for proof. ClickHouse's compared only the row counts of one database's plain MergeTree tables.
Neo4j's sent the copy's bookmark to the first host, which ignores it if its database has another UUID, as after a rebuild.

**Fix.** ClickHouse's policy is deleted. Servers without Keeper have no roles and no common log: a missing row can be a lost insert or a later delete.
Leaving a healthy, current server is worse than KA24's documented lag after a failure, so [that bug](KA24-clickhouse-failback.md) is open again.
Neo4j's policy compares the transaction ids in the two hosts' bookmarks, and stays if it cannot decode one. Copies of one store share these ids.
They do not order databases that were filled separately; there the planner trusts the only writable server once it has as many commits.

**Cost.** A planner keeps a ClickHouse failover host until that fails or the planner restarts.

**Test.** `ClickHouseClusterTest.keepsTheFailoverHostWhileTheFirstHostLags` and `Neo4jFailbackTest.keepsTheCopyWhileTheFirstHostLacksItsCommits`.

**Verdict.** Fixed as above. [The accepted primary](../accepted-primary.md) had replaced this with an unconditional return to `host`, which [the review](../verdict-review.md#failover) overturned.
Either host can lag, but only a change of host can take back rows that a client has seen. So a planner leaves a responding server only on evidence, which ClickHouse does not give.
