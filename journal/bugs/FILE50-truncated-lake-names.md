# FILE50, FILE51 and FILE52: truncated lake names passed to other columns, and escaped filters

**Found by** independent testing of the attempt to fix [FILE45](FILE45-long-lake-names.md). A view returned a hidden column after its file was rewritten in
another order (FILE50). `exclude` and `include` missed truncated table names (FILE51). A name, with its views and grants, passed to a new column (FILE52).

**Cause.** A truncated name depended on the table's other columns. `LongColumnNames` also matched a view's long names to any with the same first 58 bytes,
by position, which holds only for inferred columns.

**Fix.** The truncation is undone, so filters, views and grants use whole names. `LongColumnNames` accepts only a name that is the stored one's truncation, with or without a number.

**Cost.** FILE45 is open again.

**Tests.** `LayoutTest.keepsNamesOfOver63Bytes` and `LongStoredNameTest.readsNoOtherColumnForADroppedOne`.
