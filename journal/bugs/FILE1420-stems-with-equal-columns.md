# FILE1420: one dataset under unrelated names was served as several tables

**Found by** independent testing of exports as people name them, and reproduced by the developer with 148 naming schemes on a real planner. `north`, `south` and `east` were three tables,
and `t_orders` lacked the rows of `late.parquet` or of `backfill_2025_02.parquet`.

**Cause.** Two stems without a common word counted as two datasets if both had a file for one period, or no period at all. Regions, seasons and corrections have such names too.

**Fix.** That guess is removed. Stems are ambiguous if one has all columns of the other, and those are most of its own. The separating declaration names all related stems, up to 20.
DuckDB's `EXPORT DATABASE` writes one file per table, so its `schema.sql` and `load.sql` settle the question.

**Cost.** `invoices_2025` beside `refunds_2025`, `train` beside `test`, and files named after tickers need a declaration if their columns agree. Earlier releases serve them.
The tests that expected two tables for equal columns now expect the refusal, and two tables once the columns differ.

**Not changed.** Named directories, and files directly in `location`, are one table each whatever their columns. Spark writes `train/` beside `test/`, which must stay served, and `sales/north/` beside `sales/south/` has the same form.
Such a table has exactly the rows of the path that names it. `sales` is no table, so no query gets a partial total under that name. A reason under it would hide a later schema's table ([FILE42](FILE42-directory-without-a-table.md)).

**Test.** In `ExportDirectoryTest`: `splitsNoFilesWithAgreeingColumns`, `refusesAServedTableOnceAStemWithItsColumnsArrives` and `servesTablesWithEqualColumnsOfADatabaseExport`; `FileNamingTest.servesStemsOnlyIfTheirColumnsDiffer`; `LakeSchemaChangeTest.refusesADirectoryThatGainsAStemWithEqualColumns`.
