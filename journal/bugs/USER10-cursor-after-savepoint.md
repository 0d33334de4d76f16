# USER10: `ROLLBACK TO SAVEPOINT` left later cursors open

**Found by.** Independent testing of clients, views and access control.

**Symptom.** Repeating a `DECLARE` after the rollback got 42P03, and a held cursor of the rolled back
savepoint survived the commit.

**Cause.** A savepoint restored settings and views, but knew nothing of portals.

**Fix.** Portals have increasing ids, a savepoint records the last one, and its rollback closes the later
ones. Cost: none.

**Test.** `TransactionStateTest.closesTheCursorsOfARolledBackSavepoint`.
