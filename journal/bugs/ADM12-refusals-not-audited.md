# ADM12: refused statements were missing from the audit log

**Found by.** Independent testing of the operator's tools.

**Symptom.** A script with a lexical error, an invalid parameter and a failed implicit commit left no line. A
query that was parsed by the protocol and run by `EXECUTE` never appeared.

**Cause.** Only analysis and execution recorded their errors, and `EXECUTE` recorded only its own text.

**Fix.** `Session.handleError` gets every error that is sent, with its statement's text, and records those
that have no line yet, also in the query history. The line of `EXECUTE` has the field `prepared_statement`.
Cost: none.

**Test.** `AuditLogTest.recordsEachErrorOnce`, `recordsTheQueryThatExecuteNames`.
