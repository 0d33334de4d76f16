# CORE15: the facts of replaced collections filled the model

**Found by.** Independent testing of the cluster core.

**Symptom.** After 70 rebuilds of a wide collection with `$out`, no further column of that backend was shared or stored, so
planners disagreed on `price / 2`.

**Cause.** Facts are keyed by the collection's UUID and were never removed. Those beyond 131,072 were dropped silently, and
offered again at every discovery.

**Fix.** Once a backend has half of that number, a discovery removes the facts of every key that was known before its listing
and is missing from it. Older members would store a removal as a fact, so removals need model format 4, which has the
encoding of format 3. A full set is logged, and gets no further offers. Cost: the new format; and at that size, a collection
that is hidden for a while is inferred anew.

**Test.** `MongoSchemaReplicationTest.sharesColumnsAfterManyCollectionsWereReplaced`,
`FormatTest.aRemovalMakesRoomInAFullSetOfSchemaFacts`.
