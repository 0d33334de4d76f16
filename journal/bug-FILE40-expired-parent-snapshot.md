# FILE40: an intact Iceberg table was refused as truncated after its snapshots expired

**Found by** independent testing of the fixes of FILE10 and FILE28. PyIceberg removed a file that it had imported twice, appended, and expired
the old snapshots.

**Cause.** The summary's totals stay too high, and only the parent snapshot shows that this is no new deficit. PyIceberg removes the id of an
expired parent, which made the snapshot look like the table's first. It also deletes no manifest, so unlisted ones looked like lost entries.

**Fix.** `ManifestLists` finds an expired parent in the earlier metadata files, and compares with its manifest list. If the writer has deleted
either, unlisted manifests decide as before. A snapshot with a sequence number above 1 does not count as the first.
Judging by the size of the last Avro block was rejected: it depends on the writer, and an error gives a wrong answer.

**Cost.** Only a table with a deficit reads earlier metadata; not measured. If that is deleted but old manifests are not, such a table
is still refused until its next commit: its files then equal those of a truncated table.

**Test.** `IcebergTest.readsATableWithTooHighTotalsAfterAnExpirationThatDeletesNoFile`.
Expected to fail: `readsATableWithTooHighTotalsAndOrphanedManifestsButNoEarlierMetadata`.
