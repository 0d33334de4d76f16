# FILE54: a file table vanished while its sibling was overwritten

**Found by** independent testing of the lake connector. While `shop/customers.parquet` was written in place, `shop_orders` did not exist, and the
search path answered from another schema.

**Cause.** A file without a footer counted as one without columns. The other file then had all columns, so the directory became one table.

**Fix.** `TableDiscovery` decides with the last readable columns of a file that has no footer or was just truncated.

**Limit.** A planner that starts during the write has no earlier columns, and lists the directory as one table until its next discovery.
The same bytes become one table or two, depending on the footer that is still to be written, so a discovery cannot decide. Waiting for the writer would delay
the start for all tables, and listing both forms would serve the rows under a name that grants and `exclude` were not written for. Neither was built.

**Cost.** Not measured.

**Test.** `LayoutTest.keepsAFileTableWhileItsSiblingIsOverwritten`. `findsAFileTableAtAStartWhileItsSiblingIsOverwritten` builds both outcomes, and is an expected failure for the limit.

**Verdict.** Fixed by [file stems](../lake-file-stems.md), which need no footer.
