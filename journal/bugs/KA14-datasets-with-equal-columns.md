# KA14: files with equal columns in one directory are one table

**Found by** review of the lake connector. `finance/invoices.parquet` and `finance/refunds.parquet` are the table `finance`.

**Cause.** A directory is a table unless its files have unrelated columns.

**Fix.** None is possible. One table `finance` that is exported with a file for each kind has the same paths and bytes as the two datasets.
It is served correctly, and must stay served, so no rule on names or content can answer both. Declaring the two paths separates them.

**Test.** `LayoutTest.keepsDifferentDatasetsWithEqualColumnsApart` writes both lakes. It asserts that their paths and bytes are equal and that the single table
is served whole. Its last assertion, that the two datasets are not one table, is expected to fail.

**Verdict.** Fixed by [file stems](../lake-file-stems.md): the ambiguous directory is refused, and each stem is a table.
