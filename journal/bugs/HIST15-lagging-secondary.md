# HIST15: with a read preference, one lagging MongoDB secondary hung queries

**Found by.** Independent testing under faults.

**Symptom.** With `readPreference=secondaryPreferred` and one secondary locked for a backup, 2 of 40 queries waited for
their `statement_timeout`.

**Cause.** The snapshot's time is the primary's, and a secondary waits for it under the query's `maxTimeMS`. Samples also
read a secondary, and could miss a fraction that the snapshot had.

**Fix.** An empty `find` at the snapshot's time selects a member, and the command is pinned to it. After 1 s without an
answer, the command reads the primary. A router allows no pinning, so it reads primaries, as samples and searches always do.
Cost: one more round trip per command with such a preference, and more load on primaries; not measured.

**Test.** `MongoReplicaSetTest.readsThePrimaryOnlyWhileThePreferredSecondaryLags`.
