# FILE6, FILE19: an Iceberg file was identified by its path and size

**Found by** independent testing of the lake connector. A file that was imported again under its name was read with the footer of its
predecessor. A file that was appended twice made a shared aggregation fail with XX000.

**Cause.** The version of the object, which keys all caches and the parts of splits, was the UUID of the table.

**Fix.** The version includes the file sequence number, or the manifest in format 1. Entries that repeat a path include their position in
the manifest.

**Cost.** In format 1, a rewritten manifest evicts the cached footers of its files. Planners of different releases disagree on versions, so
they cannot share splits during an upgrade.

**Test.** `IcebergTest.readsAFileThatIsImportedAgainUnderItsName`, `readsAFileThatWasAppendedTwice`.
