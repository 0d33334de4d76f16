# Which files form a lake table

[One rule](lake-table-rule.md) now decides which directories are served without a declaration.

## Problem

A table was a top-level directory, and its data files were chosen by extension. So `finance/invoices/`
and `finance/refunds/` were merged, `b.parquet.gzip` and `part-0.c000` were omitted, and a Delta table
one level down returned its deleted rows. A directory's value also replaced a stored one
(`created=2024-01-01` turned 13:30 into midnight), and 9007199254740993 was rounded when another file
stored that column as a float.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Name of a nested table | Schema `lake_finance`; the last directory; the joined path | The joined path. A new schema would fall outside existing grants, and last directories collide |
| Subdirectories | Always part of the table; always a table | Partitions, numbers, dates and ids are parts; words name tables. A directory with both its own files and a named subdirectory has two readings, so it is refused until declared |
| Data files | A longer list of extensions; every file; content | Content, remembered per version. Names decide only whether a non-Parquet file is an error or a reported sidecar |
| A file without a footer | Skip; fail; wait | Wait while it grows, then fail. Skipping would return a partial table while a file is rewritten in place |
| Integer beside float | Refuse the column; `numeric`; check each value | Check each value. pandas turns an integer column into floats whenever it has a NULL, so this is common and nearly always exact |
| Declared `primary_key` | Verify; trust; hint | A hint. The planner removes a join on a unique key without reading the table, so no read could verify it |

Discovery and queries share one function that selects files. A query that lists a contradiction (a new
column, a marker of a table format, a nested table) raises HV000, on which the server reads the tables
again and repeats the query. The result is kept with the listing, so it is computed once per change.

Two files with equal columns in one directory are one table, whatever their names. Nothing in them
could tell `january` and `february` from `invoices` and `refunds`.

Wrong guess: that a pattern in `include` could be tried against both the table's name and its
qualified name. `s*` then matched every table of the schema `sales`. Only patterns with a dot are qualified.
