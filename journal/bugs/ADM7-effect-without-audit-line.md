# ADM7 = USER17: a statement that failed with 58030 kept its effect

**Found by.** Independent testing of the operator's tools, and of clients.

**Symptom.** With an unwritable audit log, a failed `FETCH` moved its cursor, a failed `COMMIT` committed, and
a failed `pg_terminate_backend` ended its target.

**Cause.** The line was written after the statement had run, and a failure only dropped the rows.

**Fix.** A command whose outcome is known writes its line before its effect, or undoes the effect. A commit of
views and the signalling functions write a start record first; if only their second line fails, the client
gets the real outcome. Reserving space by appending and truncating was rejected, because it makes log shippers
read the file again. Cost: those statements have two lines, the first with a null `sqlstate`.

**Test.** `AuditLogTest.leavesTheSessionUnchangedIfALineCannotBeWritten`,
`commitsAndTerminatesNothingIfALineCannotBeWritten`.
