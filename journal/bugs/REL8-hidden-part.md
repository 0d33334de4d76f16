# REL8: a part without a visible row made joins fail with 40001

**Found by** independent testing of the relational connectors.

**Symptom.** Without the grant on `system.parts`, a row policy or a lightweight delete that hid a whole part failed every join.

**Cause.** `GROUP BY _part` omits that part, but the pin's check sees it.

**Fix.** If a pin's check fails and the next reading has the same tokens, the session repeats the statement without the check. The final reading must then list every pinned part.

**Cost.** One failed statement per query, and any merge of that table causes a retry. Not measured.

**Test.** `ClickHousePruningTest.joinsATableWithAPartWithoutVisibleRows`.
