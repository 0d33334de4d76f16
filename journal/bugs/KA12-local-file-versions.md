# KA12: a local file could change without a new version

**Found by** review of the snapshot design. A file that was replaced in place with the same size and modification time was pruned by its old
footer.

**Cause.** The version was the inode and the modification time, which `cp -p` restores, and which two writes in one timer tick share.

**Fix.** The version includes the change time. A read waits until that time is 20 ms old, or 2 s on a file system with whole seconds, so no
later write can share it. Listings do not wait, since they would never agree beside a fast writer; a file that is created and removed within
one tick can still be missed, as in KA10.

The wait alone gave 40001 for every query of a file that was replaced every 10 ms. A session therefore copies up to 4 MB of such files into memory,
under the hash of their content (`PinnedContents`). Beside that writer, all 135 queries of a planner then succeeded.

**Cost.** One more `stat` per listed file, and `chmod` or a new hard link causes a retry. Planners of different releases disagree on
versions, so they cannot share splits during an upgrade.

**Test.** `SnapshotTest.seesAFileThatIsReplacedInPlaceWithItsModificationTime`. The wait:
`ConcurrentWriterTest.returnsNoFooterWithinTheResolutionOfTheChangeTime`, `readsAFileThatIsReplacedEveryFewMilliseconds`.
