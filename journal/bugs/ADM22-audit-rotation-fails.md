# ADM22: a failed rotation of the audit log stopped the planner

**Found by.** Independent testing of the operator's tools.

**Symptom.** With a writable file in a directory that was not, every statement got 58030 from midnight on,
also after a restart.

**Cause.** `AuditLog` failed the statement if it could not rename the file.

**Fix.** It logs a warning, keeps appending, and tries again after ten minutes. Cost: none.

**Test.** `AuditLogTest.appendsToAFileThatCannotBeRotated`.
