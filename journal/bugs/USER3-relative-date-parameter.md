# USER3: the parameter 'today' used 1970 or the previous transaction's time

**Found by.** Independent testing of clients, views and access control.

**Symptom.** In autocommit mode, `hired >= $1` with 'yesterday' returned every row on a new connection.

**Cause.** Bind converted parameters with the transaction's time, but the implicit transaction started only at
Execute.

**Fix.** `Session.beginMessage` starts the transaction at the first Query, Parse, Bind, Describe or Execute,
as PostgreSQL does. Cost: one reading of the clock per message.

**Test.** `TransactionStateTest.convertsAParameterWithTheTimeOfItsOwnTransaction`.
