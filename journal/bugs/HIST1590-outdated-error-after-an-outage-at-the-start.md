# HIST1590: queries got the error of an ended outage until a discovery finished

**Found by.** Independent testing, in a record of clients under overlapping faults.

**Symptom.** A planner that started, or reloaded a backend, during that backend's outage kept returning the old HV00N for 7 to 40 s after Neo4j was back.
Reproduced with a blocked link at the start: 47 errors in the 10.7 s after the health check had succeeded.

**Cause.** A query of an undiscovered backend waited only for the first run of the discovery ([ADM15](ADM15-ready-before-discovery.md)). That run had already failed. All five kinds of backend were affected.

**Fix.** While a reachable backend's tables are unknown, the query waits for the first successful run, the failure of a run that starts after the query, an outage, or its `statement_timeout`.

**Cost.** If the health checks succeed and every discovery fails, a query gets the reason only after the running discovery, a pause of up to 4 s and one more discovery. Catalog listings still do not wait.

**Test.** `BackendReloadTest.delaysAQueryUntilTheDiscoveryAfterAnOutageAtTheStart`.

**Second fix.** The fix of [HIST1600](HIST1600-refusal-waited-for-another-discovery.md) ended the wait once a mentioned backend was unavailable, and then threw the outdated error.
So a query of Neo4j and a paused PostgreSQL blamed Neo4j for 6 s or more after its return. Now the wait throws the other backend's outage.
Only a qualified name or a known table counts as a mention, and the query reads its own tables instead of waiting for all.

An unqualified name in a dead backend that was never listed is still refused only after that read.

**Tests.** `BackendReloadTest.namesTheBackendThatIsUnreachableNow`, `delaysAQueryWhoseTextContainsTheNameOfADeadBackend` and `delaysAQueryWhoseSearchPathHasADeadBackend`.
