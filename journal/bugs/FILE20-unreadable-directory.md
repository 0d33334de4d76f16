# FILE20, FILE21: an unreadable directory was taken for an absent one

**Found by** independent testing of clients and connectors. A partition filter omitted a partition with mode 0700. A Delta table with an
unreadable `_delta_log` was served as plain Parquet.

**Cause.** `DirectoryStore` reported such a directory without its slash, so it matched neither the listed prefix nor the marker of its
format.

**Fix.** An unreadable directory keeps its slash, and markers also match a dangling link. The logs of Delta and Iceberg report an unreadable
entry by name.

**Cost.** None.

**Test.** `LayoutTest.neverListsAnUnreadablePartitionAsEmpty`, `neverReadsATableWithAnUnreadableLogAsPlainFiles`. They use dangling links,
since permissions do not stop root.
