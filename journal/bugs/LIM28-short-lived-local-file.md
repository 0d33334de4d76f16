# LIM28: two listings of a directory can both miss a file that moves continuously (open, not reproduced)

**Found by** a review of weakened promises, by reading [KA12](KA12-local-file-versions.md).

**Cause.** Two equal listings prove an instant because each change gives a directory a new change time. Changes within one timer tick share that time.
So a file can be missed if it moves behind the cursor of both listings, and all those moves fall into the tick of the directories' previous change.

**Attempt.** Beside a process that moved a file between two partitions 2 to 10 times per millisecond, 10 queries of a planner counted every file and 8 got 40001.
That kernel gives a fine-grained time to a change that follows a `stat`, as Linux does since 6.13, which excludes the fault. No older kernel was available.

Accepting only listings whose directories have been unchanged for a tick is exact, and was rejected. Hidden and temporary files also change a directory, so every query beside a writer that
creates a file every 10 ms would get 40001. `ConcurrentWriterTest.readsAFileThatIsReplacedEveryFewMilliseconds` requires those answers.

**Verdict.** Open on file systems with coarse times, as [KA10](KA10-short-lived-objects.md) is on S3. The manual states the limit.

**Test.** Expected to fail: `ListingTest.findsALocalFileThatMovesWithinOneTick`, on a store that simulates such times.
