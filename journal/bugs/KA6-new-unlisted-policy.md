# KA6: a row policy that the user may not list was unseen until a discovery

**Found by** a review of the snapshot protocol.

**Symptom.** Two reads of a table returned different rows, after a change of the table that its new policy reads.

**Cause.** Only the discovery looked for such policies.

**Fix.** A query with several reads repeats that search for each of its tables, at its end.

**Cost.** One or two `EXPLAIN` statements per table in such queries, without `SELECT` on `system.row_policies`. Not measured.

**Test.** `ClickHouseRaceTest.noticesANewRowPolicyThatTheUserMayNotList`.
