# STR13: a misspelled column ignored the timeout and cancel requests

**Found by.** Independent stress testing.

**Symptom.** With a slow discovery, 42703 arrived after 6 to 10 s under a timeout of 200 ms.

**Cause.** `BackendRegistry` waited for the discovery and the column search without the statement's token or
deadline.

**Fix.** Those waits check the statement's `WorkMeter` every 20 ms, and end when the backend becomes
unavailable. Cost: none.

**Test.** `StaleCatalogTest.appliesTheTimeoutToTheSearchForAnUnknownName`.
