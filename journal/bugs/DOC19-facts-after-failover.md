# DOC19 = CORE14: columns that were inferred after a Neo4j failover were not shared

**Found by.** Independent testing of failover, twice.

**Symptom.** A column that a planner found on the second host was missing on other planners, and after a restart.

**Cause.** Each host's connector had its own facts, and the server replicated only those of the first.

**Fix.** All hosts of a `FailoverConnector` share one set of facts. Cost: none.

**Test.** `Neo4jInferenceTest.addsFactsToTheSameSchemaAfterAFailover`.
