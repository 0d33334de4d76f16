# HIST1, HIST4: queries of inferred tables hung, or got 0A000, during an outage

**Found by.** Independent testing under load and faults.

**Symptom.** `SELECT *` waited for up to a minute after its backend had died. A query with `/` got 0A000 instead of HV00N.

**Cause.** The sample and the search for fractions run before any execution exists, so the outage did not cancel them. After
a failed `SharedCheck`, each waiter ran its own check. The driver's timeout for an unreachable server counted as an
incomplete search.

**Fix.** `Backend.failOnOutage` ends these waits. An outage that a shared check meets fails all its waiters. A timeout
without the server's own error is followed by a health check. The search for an unknown column reports an outage instead of
logging it. Cost: none known.

**Test.** `SharedCheckTest`, `MongoInferredOutageTest.refusesQueriesThatSampleAFrozenBackend`.
