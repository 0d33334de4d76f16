# FILE2, FILE13: equality deletes missed rows, or removed too many

**Found by** independent testing of the lake connector. Deleted rows returned in imported files that lack their partition column. A delete
on a `timestamp_ns` key removed all rows of its microsecond, and one on text missed unannotated `BYTE_ARRAY` values.

**Cause.** `IcebergDeletes` resolved key columns by itself, read a missing one as NULL, and compared values in the SQL types of each file.

**Fix.** Keys are resolved as the scan resolves columns: partition value, field id, name mapping, default. `ValuePromotion` converts them to
the type of the table, and nanosecond keys are read as nanoseconds. Defaulted key columns need no refusal. A delete file without its key
column raises XX001.

**Cost.** Not measured.

**Test.** `IcebergTest.takesTheKeysOfEqualityDeletesFromPartitionsAndDefaults`, `comparesTheKeysOfEqualityDeletesInTheTypesOfTheTable`.
