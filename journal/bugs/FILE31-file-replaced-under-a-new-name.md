# FILE31: a table lost a column while one file was replaced under new names

**Found by** independent testing of the fix of FILE29.

**Symptom.** With a replacement every 5 ms in the only partition with the wider schema, 4,656 of 4,658 queries of another partition lacked a column and divided integers.

**Cause.** The listed successor was removed before its footer was read, and summaries were restored only by path.

**Fix.** While any file is unreadable, the files that defined the columns keep doing so, also after their removal. The case then gave 2,015 right answers of 2,015.

**Cost.** See [FILE32](FILE32-old-damaged-file.md), which limits this to new files.

**Test.** `ConcurrentWriterTest.keepsTheColumnsOfARemovedFileWhileItsSuccessorIsUnreadable`.
