# STR8: the row that a slow client was being sent was not counted

**Found by.** Independent stress testing.

**Symptom.** About 40 clients that each selected one value of 13 MB and did not read it ended the planner.

**Cause.** A result's reader was charged at most 2 MB, although it holds a whole row and its encoding.

**Fix.** `BatchBuffer.estimateReaderByteCount` includes the largest row's encoding, and the row itself if it
has spilled. Cost: a row above a user's share of the session memory gets 53200.

**Test.** `BatchBufferTest.chargesAReaderForTheLargestRowAndItsEncoding`.
