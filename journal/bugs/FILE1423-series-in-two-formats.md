# FILE1423: a table lacked the month that was exported as CSV

Closed by [one rule for the tables of a lake](../lake-table-rule.md), which replaced the comparison of names that this entry describes.

**Found by** the developer, with mixed extensions on a real planner. Beside `sales_2025_01.parquet`, only `check-config` mentioned `sales_2025_02.csv`, and the total lacked February.

**Cause.** A file in another format failed its table only if it had one of a few extensions.

**Fix.** An undeclared table is refused beside a file of any other format that has its stem and a number or a month, unless a Parquet file has the same name. A declaration leaves the file out.

**Cost.** `orders_2025_02.log` without its Parquet file also needs the declaration, as does a source until it has been converted.

**Open.** `south.csv` beside `north.parquet`, and `sales_south.csv` beside `sales_north.parquet`, are reported and left out. `manifest.csv` and `sales_schema.json` have names of the same form, and lie beside writers' output.
Telling them apart needs a reader of each format's columns, which was not built.

**Test.** In `ExportDirectoryTest`: `refusesASeriesWithAFileInAnotherFormat` and `servesASeriesBesideItsSourcesAndMetadata`. Expected to fail: `refusesATableBesideRowsInAnotherFormatUnderAnotherName`.

**Revised** by [FILE1572](FILE1572-partition-in-another-format.md) and [FILE1573](FILE1573-metadata-read-as-rows.md).
