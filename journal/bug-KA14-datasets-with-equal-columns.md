# KA14: files with equal columns in one directory are one table (open)

**Found by** review of the lake connector. `finance/invoices.parquet` and `finance/refunds.parquet` are the table `finance`.

**Cause.** A directory is a table unless its files have unrelated columns.

**Fix.** None is possible. `january.parquet` and `february.parquet` can have the same bytes, and are one table. Refusing both layouts would
end tables that are served correctly. Declaring the two paths separates them.

**Test.** `LayoutTest.keepsDifferentDatasetsWithEqualColumnsApart`, which is expected to fail.
