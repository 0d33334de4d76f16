# FILE60: random ids in file names divide a table

**Found by.** Independent testing of the lake, with the output of DataFusion, DuckDB, pyarrow, Polars and fastparquet, and 26 generated naming schemes.

**Symptom.** Directories that 38670cd3 served were refused: DataFusion's default names, DuckDB's `orders{uuid}` and pyarrow's `UUID{i}`.
With 40 files `t/ev_ID.parquet` and ids of 27 letters and digits, the table `t_ev` had 26 of them, without an error.

**Cause.** A UUID needed separators on both sides. Another id needed three alternations of digits and letters, which only some outputs of a generator have.

**Options.** A more sensitive test of each name still misses some ids among thousands, and takes names such as `SalesByDayAndSKU` for ids, which would merge datasets.

**Fix.** That test no longer decides a file's stem. One evidently random token shows the directory's scheme, and any token of its length and alphabet is an id if the rest of the name has the same stem.
If several datasets with such ids share a directory, each file is a table, and no table has a dataset's name. A UUID needs no separators.

**Tests.** `FileNamingTest.keepsFilesWithRandomIdsInOneTable`, `readsANewFileWithARandomIdWithoutADiscovery` and `servesNoSubsetOfADatasetWithRandomIds`. [FILE61](FILE61-short-ids-in-file-names.md) concerns shorter ids.
