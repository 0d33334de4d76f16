# KC29: a failed snapshot was repeated after every entry

**Found by** the fault runs with a full disk.

**Symptom.** Ratis logged a failed snapshot about 5 times a second.

**Cause.** Ratis asks for a snapshot whenever it has applied an entry beyond its threshold, and each attempt encoded the whole model.

**Fix.** After a failure the state machine declines for 10 s. It also deletes the partial file, which held the last free space, and an empty digest file, which made Ratis ignore every snapshot.
Restarting the replication instead was rejected: a node whose log still has room can serve.

**Cost.** The log is truncated up to 10 s later.

**Test.** `FullDiskTest.pausesAfterAFailedSnapshot`.
