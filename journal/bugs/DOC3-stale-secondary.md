# DOC3: a URI with one host read a lagging secondary

**Found by.** Independent testing of MongoDB, Neo4j and inferred schemas.

**Symptom.** After an election, queries returned values from before a majority write.

**Cause.** With one host and no `replicaSet`, the driver sends every command to that member, whose latest time is its own.

**Fix.** `ClusterClock` refuses a member that is not the writable primary, and names the URI option that follows elections.
Connecting to the set's other members was rejected, since their names need not resolve. Cost: a URI that names a secondary on
purpose is refused; `readPreference` serves that use.

**Test.** `MongoReplicaSetTest.refusesASecondaryAndAStalledCommitPoint`.
