# FILE10: a truncated Iceberg manifest list gave an empty table

**Found by** independent testing of the lake connector. `count(*)` was 0 without an error, also after the file was restored.

**Cause.** Avro's reader takes the end of the input inside a block for the end of the file. The empty version was cached.

**Fix.** `ManifestLists` requires the list to end with its sync marker. For a cut between blocks, it compares the listed files with the
totals of the snapshot's summary. Both raise XX001, which is not cached. Removing a file that was appended twice leaves all later totals too
high, so only a deficit that the parent snapshot lacks counts. If the parent has expired and its files are deleted (see FILE40), a deficit counts unless the list names every manifest
in its directories. A summary without totals, which the format allows, leaves no evidence: the cut list is then a valid list of a smaller table.

**Cost.** A table with too high totals, a deleted parent and orphaned manifests is refused until its next commit. Speed was not measured.

**Test.** `IcebergTest.refusesATruncatedManifestListUntilItIsRepaired`, `refusesAManifestListThatIsCutBetweenBlocksAfterItsParentExpired`, `readsAFileThatWasAppendedTwice`.
