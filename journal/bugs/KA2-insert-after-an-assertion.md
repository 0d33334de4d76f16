# KA2: an insert after the assertion on parts

**Found by** a review of the snapshot protocol.

**Symptom.** Two reads of a view saw different states.

**Cause.** Where no filter reaches a table, a subquery checks its parts. On shards and below a `DEFINER` view, it precedes the scan. The final reading accepted such an insert even if it was not dropped.

**Fix.** A view over shards that need no FINAL gets the pin as a table filter. Elsewhere, the final reading must show no change.
An insert that is dropped again within one statement stays unseen there, and no fix is possible but a refusal of these views, which are promised.
No condition reaches the view's scan, and no subquery shares its snapshot. Every check therefore precedes the insert or follows the drop, and the two leave no trace in any system table that names the table ([the experiment](KA3-filled-and-dropped.md)).
The view's text cannot be inlined, since it runs with its definer's grants and policies. Repeating the statement helps only against a writer that does not repeat itself.

**Cost.** More retries of such views beside writers. Not measured.

**Test.** `ClickHouseClusterTest.hidesAnInsertOnAShardBelowAView`. `ClickHouseRaceTest.noticesAnInsertBelowADefinerViewThatIsDroppedAgain` is expected to fail.

## Verdict

The text above describes 38670cd3. [Since then](../clickhouse-proofs.md): fixed by equal counters around the statement, on each server that it reads.

**Test.** `ClickHouseRaceTest.noticesAnInsertBelowADefinerViewThatIsDroppedAgain`, `noticesAnInsertThatIsDroppedAgainAroundTheReadOfAnotherTable`, and `ClickHouseClusterTest.noticesAnInsertOnAShardThatIsDroppedAgain`.
