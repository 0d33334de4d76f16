# LIM9: names alone decided which files a table has

**Found by** a review of weakened promises, and reproduced by independent testing. `shop_orders` lacked `orders_final.parquet`. `table1` and `table2`, and `sales_2024` and `sales_feed`,
were one table without a common column. `orders_v1` and `orders_v2` doubled the rows.

**Cause.** Equal stems joined files, and different stems separated them, without a look at the columns.

**Fix.** The files of an undeclared table need nested sets of columns, and no two may differ only in a version ([USER400](USER400-labels-of-numbers.md)). A year is no evidence of a hexadecimal id.
`StemGroups` refuses a stem while another has a related name and similar columns, or the same columns and no file for a common period, since it may then continue the first.
This replaces the test for ids of [FILE61](FILE61-short-ids-in-file-names.md). A stem's listing includes the paths of the other stems' files, so a query notices a new one at once.

Refusing all stems with equal columns was rejected: `invoices_2025` beside `refunds_2025` is common, and served by the released version. [FILE1420](FILE1420-stems-with-equal-columns.md) reversed that.

**Cost.** A query of a stem lists its directory a second time, and reads the new footers of other stems, whenever the listing has changed. On S3, a new file of another stem now changes that listing.
A query waits for a writer of a file with a related name, and fails if that file stays unreadable. Files that replace a column, or a partition with a file such as `late.parquet` beside `part-0.parquet`, need a declaration.

**Limit.** A file of another stem that is overwritten with other columns is noticed at the next discovery.

**Test.** `ExportDirectoryTest`, above all `servesWholeDatasetsOrRefuses` and `noticesARelatedStemInS3WithoutADiscovery`; `FileNamingTest.servesStemsOnlyIfTheirColumnsDiffer`.
