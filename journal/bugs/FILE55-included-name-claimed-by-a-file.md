# FILE55: `include: [shop_orders]` refused `shop_orders/` if `shop/orders.parquet` was a table too

**Found by** independent testing of the fix of [FILE46](FILE46-included-file-not-served.md). 98c91eca served the directory.

**Cause.** The files of a directory that is not included claimed their names together with all other tables, and two tables with one name are both refused.

**Fix.** `TableDiscovery` adds such files last, and reports one whose name is taken as unserved.

**Cost.** None is known.

**Test.** `LayoutTest.prefersAnIncludedTableToAFileOfADirectoryThatIsNotIncluded`.
