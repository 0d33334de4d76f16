# HIST33: a lake table whose only file is often replaced was missing after a start

**Found by** independent testing under load and faults.

**Symptom.** The catalog omitted the table, and its queries got 42P01, until a discovery happened to finish between two replacements.

**Cause.** A discovery lists the whole store once, and reads a table's footers much later. Without an earlier schema, a replaced file left the table without columns.

**Fix.** The discovery then lists that table alone again, up to eight times. Cost: those listings.

**Test.** `SnapshotTest.discoversATableWhoseOnlyFileIsReplacedAfterTheListing`.
