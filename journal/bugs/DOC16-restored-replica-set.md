# DOC16: a restored replica set stayed unreachable

**Found by.** Independent testing of MongoDB, Neo4j and inferred schemas.

**Symptom.** After the set was initiated again, queries got HV00N until the planner restarted.

**Cause.** The driver ignores a primary whose election id is below the highest that it has seen.

**Fix.** A health check without a response after 1 s also tries a new client, and keeps it if only that one responds. Cost:
one short-lived client per health check during an outage.

**Test.** `MongoReplicaSetTest.reachesARestoredReplicaSetWithALowerElectionId`.
