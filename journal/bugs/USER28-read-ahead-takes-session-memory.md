# USER28: reading ahead used up a user's session memory

**Found by.** Independent testing of the session fixes.

**Symptom.** With 16 pipelines of 20 MB behind slow statements, the planner closed connections with 53200, and other
statements of that user failed.

**Cause.** The fix of USER21 charged the optional read-ahead to the account from which messages must be paid, until a
reservation failed.

**Fix.** Read-ahead has a budget of its own, an eighth of the session memory's size. When it is used, TCP back pressure
applies. Cost: up to 2.5% more of the heap; a disconnect behind a pipeline that exceeds the budget is noticed only
when the running statement ends.

**Test.** `ProtocolTest.leavesTheSessionMemoryFreeWhileReadingAhead`.
