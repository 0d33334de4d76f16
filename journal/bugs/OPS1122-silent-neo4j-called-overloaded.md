# OPS1122: a silent Neo4j was reported as overloaded

**Found by.** Independent testing, in a record of requests under faults.

**Symptom.** While its responses were blocked, queries got HV00N with the reason "it is overloaded".

**Cause.** The health check gave that reason for its timeout, and for every error of the server.

**Fix.** The reason is the timeout, or the server's own message. Cost: none.

**Test.** `Neo4jFailbackTest.reportsASilentServerAsSilent`.
