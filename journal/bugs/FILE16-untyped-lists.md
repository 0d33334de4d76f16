# FILE16: a file of empty lists made a list column unreadable

**Found by** independent testing of the lake connector. `list<null>` beside `list<int64>` raised HV004.

**Cause.** The unknown element type became `text` in each file, before the types were merged.

**Fix.** It stays unknown until `TableSchemas` has merged all files.

**Cost.** None.

**Test.** `ParquetFormatTest.takesTheElementTypeOfUntypedListsFromOtherFiles`.
