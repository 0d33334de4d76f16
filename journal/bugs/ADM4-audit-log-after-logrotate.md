# ADM4: after logrotate, the audit log went to a deleted file

**Found by.** Independent testing of the operator's tools.

**Symptom.** With logrotate's `create` and `compress`, 0 of 50 answered queries had a line in any file.

**Cause.** `AuditLog` opened the file again only if its path did not exist.

**Fix.** Each write compares the inode of the path with that of the open file. The file is opened for
appending, so that `copytruncate` leaves no hole. Cost: none; one `stat` per line, as before.

**Test.** `AuditLogTest.followsAFileThatWasReplacedOrTruncated`.
