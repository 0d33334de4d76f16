# USER60: look-ups along `search_path` delayed the queries of other backends

**Found by.** Independent testing of the fix of USER20.

**Symptom.** With `search_path = pg, lake`, 40 clients of 40 lake tables waited 189 ms instead of 6 ms. Behind a full
pooler, each statement waited 3 s.

**Cause.** `RelationSearch` sent one request per name, one at a time, and each statement had its own timeout.

**Fix.** All queued names share one request (`Connector.searchRelations`). The timeout belongs to the running search: once
it has passed, no statement waits until a search ends in time or the queue is empty. Concurrent requests were rejected,
because they would exceed `max_connections`. Cost: a statement waits for up to two round trips, and a backend that stops
answering delays the statements of the next 3 s.

A backend that does not answer in time gives HV00N (see USER20).

**Test.** `RelationSearchTest.sendsAllQueuedNamesInOneSearch` and `StaleCatalogTest.waitsOnlyOnceForABackendWhoseSearchIsBlocked`.
