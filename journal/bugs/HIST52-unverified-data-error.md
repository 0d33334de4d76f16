# HIST52: a Neo4j query got an error that no committed state causes

**Found by** independent testing of the Neo4j connector.

**Symptom.** With 100 clients, a writer whose every commit kept a divisor non-zero, and a restart of the server, 34 queries got 22012.

**Causes.** After a data error, the executor verifies the snapshot of each open session. Two paths reported the error without that proof, for any backend:

- Only a changed snapshot replaced the data error. Any other failure of the verification was ignored: a full queue of repeats, an unreachable
  backend, a rejected pushdown, a changed schema or a timeout.
- If the last statement completed after another thread had raised the error, its cancelled session was closed before the verification.

**Fix.** A failure of the verification replaces the data error, and its timeout causes a retry. The cancelled session of a failed or discarded run stays open until the run ends.
Shared statements needed no change: each is verified before its rows are used, and after a data error each member runs alone.

A rerun of the case had 30 errors 22012 beside 3,066 answers before the fix, and none beside 3,010 after it.

**Cost.** A query with a real data error gets 53000, 40001 or HV00N instead if one of its backends cannot be verified.

**Tests.** `BackendTest.reportsAFailedVerificationInsteadOfTheDataError`, `requestsARetryIfTheVerificationOfADataErrorTimesOut` and
`verifiesASessionWhoseLastStatementCompletesAfterADataError`.
