# FILE1420: one dataset under unrelated names was served as several tables (partly open)

Closed by [one rule for the tables of a lake](../lake-table-rule.md), which replaced the comparison of names that this entry describes.

**Found by** independent testing of exports as people name them, and reproduced by the developer with 148 naming schemes on a real planner. `north`, `south` and `east` were three tables,
and `t_orders` lacked the rows of `late.parquet` or of `backfill_2025_02.parquet`.

**Cause.** Two stems without a common word counted as two datasets if both had a file for one period, or no period at all. Regions, seasons and corrections have such names too.

**Fix.** That guess is removed for names without a period. Stems are ambiguous if one has all columns of the other, and those are most of its own. The separating declaration names all related stems, up to 20.
DuckDB's `EXPORT DATABASE` writes one file per table, so its `schema.sql` and `load.sql` settle the question.

**Cost.** `train` beside `test`, and files named after tickers, need a declaration if their columns agree. Earlier releases serve them.
Independent testing of 436 name sets found no new wrong total, and two more such refusals, which the manual now lists: `2025Q1/orders` beside `2025Q1/refunds` (FILE1640), and `orders_2025_01` beside `refunds_202501` with one more column (FILE1641).
They are kept, since other names with agreeing columns are ambiguous, and the error prints the declaration.

**Open; a wider fix was undone.** Commit 3ea51705 also refused stems that both have a file for one period, such as `north_2025` and `south_2025`. But `orders_2025` beside `refunds_2025` has the same form, the manual served it as two tables,
and the cases of USER401, USER403 and USER406 rely on that. No name or column tells the two situations apart.

**Not changed.** Named directories, and files directly in `location`, are one table each whatever their columns. Spark writes `train/` beside `test/`, which must stay served, and `sales/north/` beside `sales/south/` has the same form.
Such a table has exactly the rows of the path that names it. `sales` is no table, so no query gets a partial total under that name. A reason under it would hide a later schema's table ([FILE42](FILE42-directory-without-a-table.md)).

**Test.** In `ExportDirectoryTest`: `splitsNoFilesWithAgreeingColumns`, `refusesAServedTableOnceAStemWithItsColumnsArrives` and `servesTablesWithEqualColumnsOfADatabaseExport`. `splitsNoFilesWithAgreeingColumnsAndOnePeriod` is an expected failure.
