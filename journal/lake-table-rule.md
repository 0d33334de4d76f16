# One rule for the tables of a lake

## Problem

The lake [grouped files by the stems of their names](lake-file-stems.md), and refused the groups whose names suggested an overlap. After 17 fixes, it still added up daily full exports:
`customers_2025-01-01` and `customers_2025-01-02` are also the names of a history. Each fix made a valid name ambiguous, or left a wrong one.

## Options

| Option | Verdict |
|---|---|
| More patterns | No list can be right: the same names and bytes can be one dataset or two versions |
| Compare rows | Reads everything, and a history can repeat rows |
| Each directory is a table, as in Hive | Adds up the exports. Kept as `table_per_directory`, since an operator can know it |
| Only declared tables | Exact, but no writer's output would work |
| **Serve only what a writer evidently generated** | Chosen. A writer numbers the parts of one table; a person who names files means something by it |

A directory with one file is served too, since it cannot hold a row twice. Subdirectories of numbers or dates are refused: `customers/2025-01-02/part-0.parquet` is the same export.
They still give no table of their own, because that would expose rows under a name that `exclude` lacks.

Names survive in three places, none of which adds a row:

- `TableSplit` groups files for the proposed declaration, and gives the usual ones the names that they had.
- `FileCopies` refuses backups beside their originals, in declared tables too.
- `FileExclusions` keeps a file hidden whose former table is excluded.

The comparison of partitions by spelling is gone, except for `01` beside `1`, which give one integer. So `region=eu_2/` and `period=2025-01-15/` beside `period=2025-01/` are values, as they are for the writers.

## Writers

Each wrote the ids 0 to 39 with its default names. `default-output.zip` has the files, and `WriterOutputTest` reads them.

| Writer | Names |
|---|---|
| Spark 4.1.2 | `part-00000-UUID-c000.snappy.parquet`; `.c000` in a partition; `_00001.c000` in a bucket |
| Hive 4.0.1 | `000000_0`, `000000_0_copy_1` |
| Trino 434 | `QUERY_UUID`; `000001_0_UUID_QUERY` in a bucket |
| Flink SQL 1.20.1 | `part-UUID-task-0-file-0`, `part-UUID-0-1`, `compacted-part-UUID-0-1` |
| DuckDB 1.5.1 | `data_0.parquet`; `UUID.parquet` with `APPEND` |
| pyarrow 25.0.0, pandas 3.0.6 | `part-0.parquet`, `HEX32-0.parquet`; `part.0.parquet` with fastparquet |
| Polars 1.44.2 | `0000000a.parquet` |

`part-UUID-0` is from the source of Flink's `FileWriterBucket`. The forms of Databricks, Athena, earlier Spark and Polars, Hive's union directories and Flink's hourly buckets were not run.

## Limits

Two writes with generated names into one directory are an append, even if the second was meant as a replacement. So is a person's `data_2024.parquet` beside `data_2025.parquet`, since a counter reaches those numbers.
Other writers, such as Impala, Snowflake and DataFusion, need a declaration.
