# ADM43: an audit log on a hung file system hung every statement

**Found by** independent testing of the operator's tools, with a stopped FUSE mount.

**Symptom.** No statement got a response, whatever its timeout, and SIGTERM did not end the planner.

**Cause.** Each statement wrote its line on its own thread, under one lock, without a timeout.

**Fix.** One thread writes. A statement waits 5 s for it and then gets 58030, as do later ones at once until the write returns.
A started write cannot be cancelled, so its line can appear although its client got 58030. `/ready` is unaffected, as with a full disk.
Cost: a thread switch per audited statement, not measured.

**Test.** `AuditLogTest.refusesStatementsWhileAWriteHangs`.
