# KA13: a table that grows during every listing gets 40001 (open)

**Found by** review of the lake connector. A listing of 3 s beside a new file every 2 s fails after 8 rounds.

**Cause.** A state is proven by two equal listings.

**Fix.** Not applied. Accepting a listing that only adds to the previous one is not exact: it can show a later file and miss an earlier one
behind its cursor. S3's modification times cannot order them, since a multipart upload has the time of its start. Even if each listing adds one file, z and then x,
the responses are the same whether z or x was created first, so "with z, without x" may never have existed. Listing only the changed partitions twice, between two whole
listings, would be exact and help partitioned tables. It is not built.

**Test.** `SnapshotTest.readsATableThatGrowsDuringEveryListing`, which is expected to fail.

**Since then,** [the changed partitions are listed alone](../part-barriers.md#cuts-beside-inserts). The bug remains for one directory that changes during every listing of it.
