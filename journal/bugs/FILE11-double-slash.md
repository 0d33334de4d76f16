# FILE11: a partition filter lost S3 objects whose key has a double slash

**Found by** independent testing of the lake connector. `WHERE day = 3` missed `events//day=3/b.parquet`, which an unfiltered query read.

**Cause.** `FileFinder` recognized the listed directory itself by the length of its path, which also matched `events//`.

**Fix.** It compares the paths, and the root of a local lake has the empty path.

**Cost.** None.

**Test.** `SnapshotTest.listsMatchingPartitionsBelowAnEmptyKeySegment`.
