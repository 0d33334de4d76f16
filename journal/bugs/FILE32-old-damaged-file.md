# FILE32: one truncated file kept the columns of a table's deleted files

**Found by** independent testing of the fix of FILE31, which caused it. Queries of other partitions had a removed column and an outdated type until a restart.

**Cause.** Any unreadable file counted as the possible successor of a removed one, however old it was.

**Fix.** It counts only if the last discovery had not found that version unreadable, or if it can still have a writer.

**Cost.** Beside a newly damaged file, a removed column stays for up to two refreshes.

**Test.** `ConcurrentWriterTest.forgetsTheColumnsOfARemovedFileBesideAnOldUnreadableOne`.
