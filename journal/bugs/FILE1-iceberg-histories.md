# FILE1, FILE18: an Iceberg table was served at the end of an older history

**Found by** independent testing of the lake connector. A `vN` table that was registered in a catalog and written there stayed at its last
`vN` version. With `iceberg_assume_committed`, a dropped table was served in place of its successor. A Delta log won over Iceberg metadata
that was still written.

**Cause.** `IcebergLog` put all metadata files into one sequence, and read only the highest number.

**Fix.** The listing keeps each file that can end a history: per naming scheme, the numbers that more files have than the next, and the last
written file. If `metadata-log` or `last-updated-ms` shows that one of them follows the chosen file, the table is refused. Modification
times do not decide, because a copy resets them. `DualFormatLog` refuses a Delta table whose Iceberg metadata is newer and has other rows,
unless UniForm or XTable derived it; Delta commits have only modification times to compare.

**Cost.** One more metadata file is read per leftover history; not measured.

**Test.** `IcebergTest.neverServesThePathHistoryOfATableThatMovedToACatalog`, `neverServesADroppedTableInPlaceOfItsSuccessor`,
`neverServesADeltaLogThatIcebergHasOvertaken`.
