# KC7 = KA22: a frozen MongoDB was refused after 8 s

**Found by.** The fault history check, in 1 of 164 refusals.

**Symptom.** A look-up by an index got its HV00N after 8 s instead of 5 s.

**Cause.** The check of an index ran beside the command, and after its timeout the session ran it again. This cause is from
reading and from the test; the late refusal itself was not reproduced.

**Fix.** The session waits for the check that it started, which has 4.5 s. Cost: none known.

**Test.** `MongoReplicaSetTest.checksAnIndexOnceIfTheServerDoesNotRespond`.
