# FILE33: a listing missed both a file and its successor

**Found by** independent testing of the fix of FILE31. With a replacement every 0.5 ms in one partition, 16 of 5,139 queries of another got HV000, "its schema has changed".

**Cause.** The listed file vanished before its attributes were read, and its successor was created after the directory had been read. No unreadable file then kept their columns.

**Fix.** A local directory in which a file has vanished is read again, until every new name has its attributes, at most 100 times.

**Cost.** Only beside such a writer; not measured.

**Test.** `DirectoryStoreTest.listsTheSuccessorOfAFileThatVanishesDuringTheListing`.
