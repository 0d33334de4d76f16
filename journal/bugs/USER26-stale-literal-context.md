# USER26: time literals used an ended transaction's time, or a stale time zone

**Found by.** Independent testing of the session fixes.

**Symptom.** In `COMMIT; SELECT timestamptz 'now'` the literal was the start of the ended transaction. A prepared
statement kept its literals' time zone after a change of the search path, where PostgreSQL converts them again.

**Cause.** The fix of QRY14 stored the context of literals once, during analysis. Within one Query message, the next
transaction started only after that analysis.

**Fix.** Each statement of a script starts its transaction before its analysis. `QueryHandle` renews the context when
the search path, or the definition of a table or view of the query, changes. Cost: not measured.

**Test.** `TransactionStateTest.convertsALiteralWithTheTimeOfItsOwnTransaction`,
`StaleCatalogTest.convertsATimeLiteralAgainAfterAChangeOfNames`.
