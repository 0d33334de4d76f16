# REL51: the pin of a Distributed table exceeded a read-only user's query size

**Found by** independent testing of the ClickHouse connector.

**Symptom.** Under `readonly = 1`, every query of a Distributed table with 4,800 parts got HV000 with `Max query size exceeded`. 98c91eca failed only with more parts.

**Cause.** The pin repeated the host, port and shard for each part, and such a user cannot raise `max_query_size` from 256 KiB.

**Fix.** The pin names each replica once, so it is shorter than that of 98c91eca.

**Left.** The part names alone still exceed the limit: from about 5,500 parts if partition ids are hashes, by arithmetic. Sending them as external data was not tried.

**Cost.** None.

**Test.** `ClickHouseDerivedRelationTest.pinsManyPartsOfShardsWithinTheQuerySizeOfAReadOnlyUser`. `pinsMorePartsThanFitTheQuerySizeOfAReadOnlyUser` is an expected failure.

## Verdict

The text above describes 38670cd3. [Since then](../clickhouse-proofs.md): refuse with HV000, naming `readonly = 2` and `max_query_size`.

**Test.** `ClickHouseDerivedRelationTest.namesTheRemedyIfAPinExceedsTheQuerySizeOfAReadOnlyUser`.
