# FILE812: a complete file blocked queries if it was renamed before its writer closed it

**Found by** independent testing of the fix of [LIM10](LIM10-pausing-writer-in-place.md), which caused it, as a lead. Queries waited for the close, and got 40001 after 30 s.

**Cause.** Any descriptor that was open for writing counted as an unfinished overwrite.

**Fix.** A writer has finished if its position in `/proc/PID/fdinfo` is the end of the file, and the directory has changed since the last write, as a rename changes it.
File times alone cannot tell a rename from a `chmod` during an overwrite ([FILE562](FILE562-writer-behind-a-link.md)). The position alone would accept a writer that seeks to the end and then uses `pwrite` or a mapping.

**Cost.** Such a writer counts as invisible if its directory changes meanwhile.

**Test.** `ConcurrentWriterTest.readsACompleteFileThatIsRenamedBeforeItsWriterClosesIt`.
