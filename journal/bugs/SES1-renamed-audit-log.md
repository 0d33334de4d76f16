# SES1: renaming the audit log could fail a statement with 58030

**Found by.** A review of the audit log's code.

**Symptom.** A statement got 58030 although the log was writable, if another program renamed the file right after the planner had created it.

**Cause.** `AuditLog` created a missing file and then read its attributes, and read an existing file's last byte, each by name. Both fail after a rename.

**Fix.** The creation is repeated until the attributes are read, and a file that is gone has no truncated line. Cost: none.

**Test.** `AuditLogTest.writesEveryLineWhileTheFileIsRenamed`.
