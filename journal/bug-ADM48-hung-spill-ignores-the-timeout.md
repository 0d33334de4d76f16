# ADM48: a spill to a hung file system ignores the timeout (open)

**Found by** independent testing of the operator's tools, with a stopped FUSE mount.

**Symptom.** Queries that spill get no response, and the planner stays `READY` unless it leads. Other queries work.

**Cause.** `SpillFile` reads and writes on the query's thread, and such a call cannot be interrupted.

**Why it is open.** The audit log's fixed timeout (ADM43) does not fit, because truncating a large spill file can take longer on a
healthy disk. The wait must end with the query's cancellation, and its buffers must outlive it. That was not attempted.

**Test**, expected to fail: `LargeInputTest.cancelsAQueryWhoseSpillHangs`.
