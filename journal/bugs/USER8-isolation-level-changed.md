# USER8: `RESET ALL` changed the isolation level of the running transaction

**Found by.** Independent testing of clients, views and access control.

**Symptom.** A REPEATABLE READ transaction read 100 and then 200 after `RESET ALL`, instead of getting 0A000.

**Cause.** `Transaction` read `default_transaction_isolation` at every use, unless `BEGIN` had named a level.

**Fix.** The level is copied when the transaction starts. `RESET transaction_isolation` gets 0A000 as in
PostgreSQL, and `EXPLAIN ANALYZE` counts as a read. Cost: none.

**Test.** `TransactionStateTest.keepsTheIsolationLevelOfTheRunningTransaction`,
`appliesARaisedDefaultLevelToTheNextTransaction`.

**Follow-up.** A level that was set inside a savepoint survived its rollback. As in PostgreSQL, that change gets 25001
(`TransactionStateTest.refusesAnotherIsolationLevelInsideASavepoint`).
