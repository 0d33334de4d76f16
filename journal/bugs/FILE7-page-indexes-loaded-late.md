# FILE7: a valid file with deleted rows was reported as damaged

**Found by** independent testing of the lake connector. The first query of a file with deletes and page indexes got XX001, and the next
succeeded.

**Cause.** The ranges of a row group were planned twice. If the page indexes were loaded in between, the reader asked for pages where the
whole chunk had been fetched.

**Fix.** A reader uses the whole chunk if that is what was fetched. Otherwise the indexes were already loaded at the first planning, and
both plans agree.

**Cost.** None.

**Test.** `IcebergTest.readsDeletedRowsWhilePageIndexesAreLoaded`.
