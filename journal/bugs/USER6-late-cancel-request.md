# USER6: a forwarded cancel request cancelled the next statement

**Found by.** Independent testing of clients, views and access control.

**Symptom.** With the request sent to another planner, about 140 of 200 following statements got 57014.

**Cause.** The planner closed the request's socket without waiting, and the session's owner cancelled whatever
ran when the message arrived.

**Fix.** The owner names the request in progress while the socket is open, and a confirmation cancels only
that request. This needs no clock, and holds for a paused owner. A peer of an earlier release cancels as
before. Cost: one more round trip. The socket stays open for up to 5 s if a peer does not answer, and an owner
that is silent for that long does not cancel.

**Test.** `PeerSessionTest.cancelsTheRunningStatementButNotTheNextOne`.
