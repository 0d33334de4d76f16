# DOC26: with `timeoutMS` in the URI, every query of a sharded cluster failed

**Found by.** Independent testing of the MongoDB fixes. The fix of DOC14 caused it.

**Symptom.** HV000: "BSON field 'FindCommandRequest.maxTimeMS' is a duplicate field".

**Cause.** With that option, the driver adds its own `maxTimeMS` to each command. It also ignores those that Shunter sets,
such as the 400 ms of a transaction.

**Fix.** The option is removed from the URI, and Shunter applies it as the `maxTimeMS` of a query's commands. Merely removing it took away a limit that the first release had.
Cost: it does not limit samples, which have their own timeouts, or the time in the network.

**Test.** `MongoShardedClusterTest.servesAUriWithATimeout`, `MongoChangingCollectionsTest.limitsEachCommandToTheTimeoutOfTheUri`.
