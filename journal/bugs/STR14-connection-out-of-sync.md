# STR14: a stack overflow left a pooled connection out of sync

**Found by.** Independent testing under stress.

**Symptom.** After one user's chain of 120 to 198 common tables overflowed the stack, other users' look-ups got its
errors, or failed to decode its rows.

**Cause.** Operators nest on one stack, so the connector ran near its end. `WireSession` then pooled a connection with a
partly written request or unread results.

**Fix.** A connection returns to the pool only after a complete statement or a complete discard; any other exit closes
it. `StackGuard` continues on a new thread after 100 nested operators, so that queues and connections are not updated
near the end of a stack, and such queries succeed. Cost: one thread start per batch and 100 levels, not measured.

**Test.** `PostgresConnectionTest.poolsNoConnectionWithAnIncompleteRequest`, `DeepPlanTest`.
