# QRY522: `DECLARE` fails in a request of several statements

**Found by.** Independent testing with generated sessions.

**Symptom.** Without `BEGIN`, `DECLARE ...; FETCH ...` in one request gets 25P01. `DISCARD ALL` runs in such a request, where PostgreSQL gives 25001.

**Cause.** `Transaction.requireBlock` knew no implicit transaction block.

**Fix.** A simple query of several statements is an implicit block until its end. It allows `DECLARE`, and refuses `DISCARD ALL`, savepoints and `AND CHAIN`. A pipeline of the extended protocol is still no block.

**Test.** `SessionScriptTest.runsARequestInAnImplicitBlock` compares eight sessions with PostgreSQL.
