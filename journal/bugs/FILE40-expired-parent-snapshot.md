# FILE40: an intact Iceberg table was refused as truncated after its snapshots expired

**Found by** independent testing of the fixes of FILE10 and FILE28. PyIceberg removed a file that it had imported twice, appended, and expired
the old snapshots.

**Cause.** The summary's totals stay too high, and only the parent snapshot shows that this is no new deficit. PyIceberg removes the id of an
expired parent, which made the snapshot look like the table's first. It also deletes no manifest, so unlisted ones looked like lost entries.

**Fix.** `ManifestLists` finds an expired parent in the earlier metadata files, and compares with its manifest list. Without that metadata, the header of the
current list names the parent, whose list is `snap-ID-*.avro`, and whose totals follow from the child's summary. If that list is gone too, unlisted manifests decide.
A snapshot with a sequence number above 1 does not count as the first.
Judging by the size of the last Avro block was rejected: it depends on the writer, and an error gives a wrong answer.

**Open.** If the parent's list is deleted but unused manifests are not, such a table is refused until its next commit. Its files then equal those of a table whose
list has lost the entry of one of those manifests, so no fix is possible. **Cost.** Only a table with a deficit reads more; not measured.

**Tests.** `IcebergTest.readsATableWithTooHighTotalsAfterAnExpirationThatDeletesNoFile`, `readsATableWithTooHighTotalsAndOrphanedManifestsButNoEarlierMetadata` and
`refusesACutManifestListOfATableWithTooHighTotals`. Expected to fail: `readsATableWithTooHighTotalsAndOrphanedManifestsButNoEarlierManifestList`.
