# REL13: a copy outlived the grant on its table

**Found by** independent testing of the relational connectors.

**Symptom.** A planner served a copied table after `SELECT` on it was revoked.

**Cause.** Its check read only system tables, which need `SHOW`.

**Fix.** The check also selects no rows from all columns of the table. That is a statement of its own, since its error would fail the token queries of other tables.

**Cost.** One more shared statement for each query that a copy serves. A user who may read only some visible columns gets no copy. Not measured.

**Test.** `ClickHouseCopyTest.noticesARevokedGrant`.
