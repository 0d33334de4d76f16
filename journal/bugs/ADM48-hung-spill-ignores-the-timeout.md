# ADM48: a spill to a hung file system ignored the timeout

**Found by** independent testing of the operator's tools, with a stopped FUSE mount.

**Symptom.** Queries that spill got no response. Other queries worked.

**Cause.** `SpillFile` read and wrote on the query's thread, and such a call cannot be interrupted.

**Fix.** Each file has a thread that makes its calls in order, and a query waits for it only until it is cancelled. There is no fixed timeout,
because truncating a large file can be slow on a healthy disk. A first version waited for every block, and made a spilled `DISTINCT` of
8 million texts 1.4 to 1.9 times slower. So blocks below 128 KB are written in the background and read ahead.

**Cost.** On a busy machine, that query took 6.5 to 11.5 s, against 6.2 to 12.3 s without the fix. A stream that is being read reserves 128 KB if it can.

The reads that send a spilled result can be cancelled too. The planner stays `READY` unless it leads.

**Tests.** `LargeInputTest.cancelsAQueryWhoseSpillHangs`, `ResultWriterTest` and `NodeResourcesTest`.
