# USER21: a disconnect behind a long pipeline did not cancel the query

**Found by.** Independent testing of clients, views and access control.

**Symptom.** A query kept running after its client had sent 100 KB of further requests and closed the socket.

**Cause.** The planner read at most 64 KiB ahead, one chunk per 20 ms, so it never saw the end of the stream.

**Fix.** `ReadAheadBuffer` reads continuously, and charges what exceeds 64 KiB to the user's session memory.
It stops at 16 MiB or when that memory is used, so that a pipeline cannot take all of it. Cost: none.

**Test.** `ProtocolTest.noticesADisconnectBehindALongPipeline`.
