# FILE17: the data directory of an Iceberg table was served as a plain table

**Found by** independent testing of the lake connector. With `write.data.path`, deleted and replaced rows of a PyIceberg table returned.

**Cause.** Away from `metadata/`, Iceberg data was recognized only by a footer property that Java writes.

**Fix.** Files with field ids are refused if their name has a UUID, or if they lie in the data path of any Iceberg metadata in the lake.
Field ids alone would refuse Protobuf's plain files. A writer with other names, whose metadata is outside the lake, cannot be recognized.
The first version applied the rule on names to declared tables too, which left no way to serve plain files with a UUID. A declaration overrides it.

**Cost.** Where a plain table has field ids, discovery reads one metadata file per Iceberg table; not measured.

**Test.** `IcebergTest.neverServesADataDirectoryAsAPlainTable`, `LayoutTest.servesDeclaredFilesWithFieldIdsAndAUuid`.
