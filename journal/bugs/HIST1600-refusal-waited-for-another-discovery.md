# HIST1600: the refusal for a dead backend waited for another backend's discovery

**Found by.** Independent testing of the fix of [HIST1590](HIST1590-outdated-error-after-an-outage-at-the-start.md), which caused it.

**Symptom.** A planner started while two backends were down, and one returned. A query that needed the dead one and mentioned the other got HV00N after 12 to 22 s.

**Cause.** The query waited for a discovery of each mentioned backend in turn, although another one was unavailable.

**Fix.** The wait for a run after the first one ends as soon as any mentioned backend is unavailable.
Waiting only for the backend that the error names was rejected: it still delays a query that names the recovering backend first.

**Cost.** Mentions are substrings of the text, its views and the `search_path`. A query that mentions a dead backend without needing it does not wait, so it gets the outdated error of HIST1590 until the discovery ends.
The wait for a backend's very first run ([ADM15](ADM15-ready-before-discovery.md)) is unchanged, and can still delay a refusal.

**Test.** `BackendReloadTest.refusesAQueryOfADeadBackendDuringAnotherDiscovery`.
