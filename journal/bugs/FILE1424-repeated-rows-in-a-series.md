# FILE1424: exports that repeat rows under the names of a series are added up

Closed by [one rule for the tables of a lake](../lake-table-rule.md), which replaced the comparison of names that this entry describes.

**Found by** the developer, on a real planner: `sales_ytd_jan` and `sales_ytd_feb`, `sales_asof_DATE`, `sales_run_1` and `sales_run_2`, `top_10` and `top_100`.

**Open.** These names differ only in a number or a date, as do `sales_net_jan` and `sales_net_feb`, or `store_10` and `store_100`, which must be served. Only the meaning of a word separates them, and any list of words is incomplete.

Contents do not decide it either. A history of stock or of members has all of one day's rows again on the next day, and is one table. A cumulative export with one corrected row, or with its time of export in a column, does not contain its predecessor.
So a comparison of rows would refuse right tables and miss wrong ones, and would read every file before the first query.

**Remedy.** Declare the newest file as the table's `path`, or write each export to `exported=DATE/`.

**Test.** Expected to fail: `ExportDirectoryTest.refusesExportsThatRepeatRowsUnderTheNamesOfASeries`.
