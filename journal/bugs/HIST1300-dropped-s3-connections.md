# HIST1300: silently dropped S3 connections made a reachable lake unavailable

**Found by.** Independent testing, in a record of clients under overlapping faults.

**Symptom.** After a firewall forgot a planner's open connections to S3, every lake query got HV00N for 12 s, although new connections worked.

**Cause.** Each health check took another dropped connection from the pool and waited 3 s. `S3Client` closed the idle connections only after an I/O error,
and a request that ends at its deadline raises 57014 instead.

**Fix.** When a health check is silent for 1 s, the client closes its idle connections and sends the same listing on a new one. Its response proves the store alive.
If it arrives before the check ends, the older requests that still have no response header are cancelled and repeated, once each ([HIST1601](HIST1601-restarts-used-up-s3-attempts.md)).
A timeout of 1 s for every request was rejected: it would repeat all requests to an overloaded store.

**Cost.** A check that takes over 1 s adds one listing of one key, and closes the idle connections. If that listing overtakes the check, slow requests start again, at most once each.
A response that is cut off silently in its body, or a dropped connection that no health check accompanies, still gets HV00N after 10 s; the known issues list that limit.

**Test.** `StoreFaultTest.replacesSilentlyDroppedConnections`. In the finder's script, all 40 queries now succeed.
