# KA24 (Neo4j): a planner stayed on a lagging copy

**Found by.** A review of the documented limits.

**Symptom.** After a failover, a planner gave a copy's older answers, also long after the first host was back.

**Cause.** The connector had no policy for a return.

**Fix.** `Neo4jFailbackPolicy` returns from a read-only server or a member of a cluster, if the first host's database has a
writer, no other host is writable on its own, and the first host has [reached the current one's transaction id](REL40-failback-to-a-stale-host.md). A writable copy stays: it
may have been promoted, and transaction ids do not tell which of two histories is the valid one. Clusters need Enterprise
Edition, and are untested. Open: while the first host is down, its latest commits exist nowhere else, so the only alternative
to the copy's documented answers is a refusal. Cost: running queries restart once.

**Test.** `Neo4jFailbackTest`.

**Verdict.** Refused unless the configuration has `allow_stale_reads: true`; see [the accepted primary](../accepted-primary.md). The policy above then applies.
