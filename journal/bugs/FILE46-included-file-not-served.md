# FILE46: `include` could not select a file that is a table beside others

**Found by** reading the filters of discovery. With `include: [hr_sites]`, `hr/sites.parquet` was not served, although it is the table `hr_sites` without `include`.

**Cause.** Files become tables while their directory is examined, and that happened only if `include` had the directory's name too.

**Fix.** `TableDiscovery` also examines a directory if `include` has the name of one of its files. An excluded directory still hides its files.

**Cost.** The footers of such a directory are read.

**Test.** `LayoutTest.servesAnIncludedFileOfADirectoryThatIsNotIncluded`.
