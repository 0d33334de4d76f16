# ADM15: a restarted planner failed queries until its first discovery ended

**Found by.** Independent testing of the operator's tools.

**Symptom.** With 400 MongoDB collections, queries got HV00N for about 30 s after `/ready` returned 200.

**Cause.** A start waits only 10 s for a discovery, and a query of an undiscovered backend failed at once.

**Fix.** Such a query waits for the first discovery, until the backend becomes unreachable or `statement_timeout` ends.
Delaying `/ready` was rejected: one slow backend would take every planner out of service, and clients with a list of
hosts do not read it. Catalog listings do not wait; USER23 describes their refusal. Cost: those queries wait.

**Test.** `BackendReloadTest.delaysAQueryUntilTheFirstDiscoveryOfAReachableBackend`.
