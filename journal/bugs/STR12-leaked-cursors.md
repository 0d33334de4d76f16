# STR12: timeouts left cursors open in MongoDB

**Found by.** Independent stress testing.

**Symptom.** After 1,600 scans with short timeouts, about 40 cursors stayed open.

**Cause.** `killSessions` could overtake the command that opens the cursor.

**Fix.** A statement that is cancelled while it opens its cursor repeats the kill after 1 s and after 5 s more. Cost: two
more commands for such a cancellation.

**Test.** `MongoReplicaSetTest.killsACursorThatOpensAfterTheCancellation`.

**Open.** The cursor of a command that arrives after the last kill stays open; `killsACursorThatOpensAfterTheLastKill` is an expected failure.
Independent testing of 95c7bc85 found open cursors again in two of two runs of the 1,600 scans. It is not shown that they had this cause, and one later run left none.
