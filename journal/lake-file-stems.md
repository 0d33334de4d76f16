# Dividing a directory by its files' stems

## Problem

`finance/invoices.parquet` and `finance/refunds.parquet` were one table, because their columns are equal (KA14). The rule also needed every footer, so
a file that was being written changed which tables exist (FILE54).

## Options

1. **Columns**, as before. Wrong in both cases, and for `day=1/orders.parquet` beside `day=1/customers.parquet`.
2. **Serve only declared directories.** Exact, but no plain directory would work.
3. **Stems**: names without numbers, dates and generated ids. Chosen. Several stems refuse the directory, and each is a table. A name that the rule
   takes for a word causes a refusal with the declaration that lifts it. But the table of the shorter stem then lacks that file; see [FILE60](bugs/FILE60-random-ids-in-file-names.md).

The first version split a partitioned table for a single `late.parquet` among `data_0.parquet` files. Four existing tests and the sandbox's own writer
had such names, which suggests that users do too. Default names in `name=value` directories show that a writer of one table made them, so there
every file belongs to it. In a flat directory, `part-0` beside `refunds` is still refused.

A stem's table lists its whole directory, so that it sees `refunds_2.parquet` at once. An `exclude` of the directory, of the stem, or of the file's former table name hides it.

## Checks and cost

`FileNamingTest` has the naming conventions of Spark, Hive, Trino, Flink and others, written from memory of their output. Directories that pyarrow, DuckDB
and pandas really wrote stayed one table each. A directory of 3,000 files named after tickers became 3,000 tables. `check-config` took 9 s for it and 20,000 other files, and a
query of one such table 94 ms, at a load average above 100.

## Limits

`table1` and `table2` have one stem. Months in other languages, and short random words, are stems.
