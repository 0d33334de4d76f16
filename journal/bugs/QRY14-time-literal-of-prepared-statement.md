# QRY14: a prepared statement parsed its time literals in each execution

**Found by.** Independent testing of SQL.

**Symptom.** After `SET TimeZone`, `EXECUTE` compared a column with another instant than at `PREPARE`, and
returned other rows than PostgreSQL.

**Cause.** A template's literals are parameters, which were converted with each execution's time zone and
time.

**Fix.** `QueryHandle` keeps the context of the analysis, and the literals are converted with it. Casts and
functions use that of the execution. Cost: none.

**Test.** `TransactionStateTest.keepsTheInstantOfATimeLiteralOfAPreparedStatement`.
