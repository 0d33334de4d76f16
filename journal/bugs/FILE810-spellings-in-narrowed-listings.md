# FILE810: a second spelling of a partition was counted until the next discovery

**Found by** development, by reading the fix of [FILE560](FILE560-second-partitioning.md). In a table of 20 partitions, `WHERE day = 1` returned the rows of `day=1/` and of a new `day=01/`.

**Cause.** A filter narrows the listing to each matching directory, and only the files of one listing are compared.

**Fix.** If two matching directories are spellings of one partition, `FileFinder` lists their parent as a whole.

**Cost.** That listing, only for an undeclared table with such directories.

**Test.** `ExportDirectoryTest.noticesASecondSpellingOfASelectedPartitionWithoutADiscovery`.
