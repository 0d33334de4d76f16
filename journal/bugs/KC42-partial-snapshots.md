# KC42: interrupted transfers of a snapshot stayed on the disk

**Found by** independent testing of the cluster, as directories `snapshot-UUID` in a data directory.

**Cause.** Ratis receives each transfer in a new temporary directory, and deletes it only on completion.

**Fix.** Each start of the Raft server deletes them. Those of a running server stay until then.

**Test.** `DamagedDirectoryTest.deletesAPartlyReceivedSnapshot`.
