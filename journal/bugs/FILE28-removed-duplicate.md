# FILE28: an intact Iceberg table was refused as truncated

**Found by** independent testing of the lake fixes. PyIceberg imported a file twice and deleted its rows, and the manifest list then seemed
to lack a file.

**Cause.** PyIceberg deletes both entries, subtracts one from the summary's total, and does not write `deleted-duplicate-files`, on which
the fix of FILE10 relied.

**Fix.** `ManifestLists` subtracts the entries that the snapshot's own manifests have deleted beyond the summary's `deleted-data-files`.

**Cost.** None: the manifest list has these counts.

**Test.** `IcebergTest.readsATableAfterAnUnreportedRemovalOfDuplicates`.
