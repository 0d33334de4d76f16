# REL7: an empty part made joins fail with 40001

**Found by** independent testing of the relational connectors.

**Symptom.** After a mutation had emptied a part, every join failed until ClickHouse removed it.

**Cause.** Tokens omit parts without rows, but the pin's check took such a part for a replacement.

**Fix.** If a pin's check fails and the next reading has the same tokens, the session repeats the statement without the check. The final reading must then list every pinned part.

**Cost.** One failed statement per query, and any merge of that table causes a retry. Not measured.

**Test.** `ClickHousePruningTest.joinsATableWithAPartWithoutVisibleRows`.
