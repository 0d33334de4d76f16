# KA5: the end of an asynchronous ALTER was missed

**Found by** a review of the snapshot protocol.

**Symptom.** A look-up used a zone map of values that a pending `CLEAR COLUMN` had replaced.

**Cause.** The final reading accepted mutated parts, and no ALTER was pending by then. For copies, the parts could be read before the ALTER's end and the definition after it.

**Fix.** A mutation is a conflict for a look-up by a zone map. The definition is read first, as a scalar subquery, and `TokenReader.readTokensInOrder` keeps that order across statements.
The race of copies was not reproduced: ClickHouse 26.7 counts a finished ALTER as pending until it removes the mutation's entry.

**Cost.** Not measured.

**Test.** `ClickHouseRaceTest.noticesAnAlterThatEndsAfterALookupByAZoneMap`.
