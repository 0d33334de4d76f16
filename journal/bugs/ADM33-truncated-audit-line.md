# ADM33: the first audit line after a crash was joined to a truncated one

**Found by.** Independent testing of the operator's tools.

**Symptom.** After SIGKILL during a write, the next answered statement had no valid JSON line.

**Cause.** `AuditLog` appended without looking at the file's last byte.

**Fix.** If a file that it opens does not end with a line break, its first write starts with one. Cost: none.

**Test.** `AuditLogTest.startsANewLineAfterOneThatACrashTruncated`.
