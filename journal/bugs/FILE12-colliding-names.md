# FILE12: a new file took over the name of a served table

**Found by** independent testing of the lake connector. After `sales.parquet` was saved beside `sales/`, `lake.sales` returned the rows of
the file.

**Cause.** Discovery gave a name to the first path that claimed it.

**Fix.** Of two undeclared tables with one name, neither is served, and the reason names both paths. This covers catalog tables too. A
declared path keeps its name, and a directory without Parquet data claims none.

**Cost.** A lake that has such a collision loses the table until one path is declared.

**Test.** `LayoutTest.servesNeitherOfTwoTablesWithOneName`, `namesNestedTables`.
