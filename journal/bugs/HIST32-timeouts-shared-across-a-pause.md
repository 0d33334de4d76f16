# HIST32: a planner that resumed from a pause gave HV00N for a healthy MongoDB

**Found by** `bench faults`: nine queries failed within 0.1 s after their planner resumed from SIGSTOP.

**Cause.** A query was retried only if it had started before the pause ended. These had waited in their sockets, started afterwards,
and joined a shared read of MongoDB's clock from before the pause, whose timeout had expired meanwhile. ClickHouse's probes of shards are shared
in the same way; the lake's listings and merged statements can be joined only before they start. The sample before a `SELECT *` and the search for fractions had no retry at all.

**Fix.** For every connector, the first second after a pause counts as part of it: a request from before its end that gets HV00N runs again once it has passed.
The checks of inferred columns are retried by the same rule.

**Cost.** In that second, the refusal of a dead backend waits for up to 1 s.

**Test.** `MongoInferredOutageTest.answersQueriesThatShareAReadFromBeforeAPause`.
