# Dividing a directory by its files' stems

Replaced by [one rule](lake-table-rule.md).

## Problem

`finance/invoices.parquet` and `finance/refunds.parquet` were one table, because their columns are equal (KA14). The rule also needed every footer, so
a file that was being written changed which tables exist (FILE54).

## Options

1. **Columns**, as before. Wrong in both cases, and for `day=1/orders.parquet` beside `day=1/customers.parquet`.
2. **Serve only declared directories.** Exact, but no plain directory would work.
3. **Stems**: names without numbers, dates and generated ids. Chosen. Several stems refuse the directory, and each is a table. A name that the rule
   takes for a word causes a refusal with the declaration that lifts it. But the table of the shorter stem then lacks that file; see [FILE60](bugs/FILE60-random-ids-in-file-names.md).

Stems only name tables. They discard too much to prove that files belong together, so two checks follow, which can only refuse.
`FileConflicts` compares the whole names and the columns within a table, and `StemGroups` compares a stem with the others.
Finer stems were rejected: they would rename tables, and views, grants and `exclude` store those names.

A rule that any file in a partition with default names belongs to the table was removed, since it counted `part-0_old` beside `part-0`.

A stem's table lists its whole directory, so that it sees `refunds_2.parquet` at once. An `exclude` of the directory, of the stem, or of the file's former table name hides it.

## Checks and cost

`FileNamingTest` has the naming conventions of Spark, Hive, Trino, Flink and others, written from memory of their output. Directories that pyarrow, DuckDB
and pandas really wrote stayed one table each. A directory of 3,000 files named after tickers became 3,000 tables. `check-config` took 9 s for it and 20,000 other files, and a
query of one such table 94 ms, at a load average above 100.

## Limits

Months in other languages, and short random words, are stems. Full exports that differ only in a date or a plain number equal the parts of one dataset, and are merged.
Stems with agreeing columns need a declaration ([FILE1420](bugs/FILE1420-stems-with-equal-columns.md)), which now includes those tickers.
