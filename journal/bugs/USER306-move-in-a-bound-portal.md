# USER306: `MOVE` in a portal that is only bound gets 34000

**Found by.** Independent testing of accounts and clients.

**Symptom.** asyncpg's `cursor.forward()` fails before the first fetch. PostgreSQL starts the portal.

**Cause.** `StatementRegistry.getCursor` accepted only portals with a result. `FETCH` and `CLOSE` share that method.

**Fix.** `FETCH` and `MOVE` start a bound query first, as a statement of its own, so it has its own audit line. `CLOSE`, `CLOSE ALL` and `DISCARD ALL` had the same mistake, and now close such a portal. A portal of a statement without rows still gets 34000.

**Test.** `TransactionStateTest.movesInAPortalThatWasBoundButNotExecuted`, and the two tests after it.
