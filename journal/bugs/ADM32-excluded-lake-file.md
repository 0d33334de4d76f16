# ADM32: an excluded lake table was served under the name of its directory

**Found by** independent testing of the operator's tools. With `exclude: [hr_salaries]`, deleting `hr/sites.parquet` made the salaries the
table `hr`.

**Cause.** Whether a file is a table depends on the other files' columns, and `exclude` applied only to the resulting name.

**Fix.** Discovery and queries refuse an undeclared directory if `exclude` matches the name that one of its files could have.

The first version also hid the table of `orders/data.parquet` under `exclude: ["orders_*"]`. `FileExclusions` therefore applies no leading
or trailing wildcard to a generic file name, unless that file has been a table. The second version forgot this at a restart. It is stored
among the model's schema facts, which older releases replicate and ignore.

**Cost.** `orders_*` hides `orders/refunds.parquet` until its path is declared: it cannot be told from `hr/salaries.parquet` under `hr_*`.
If a wildcard matches a generic name, the lake's first discovery waits until the planner has joined its cluster.

**Test.** `LayoutTest.neverServesAnExcludedFileAsAPartOfItsDirectory`, `appliesNoWildcardToAGenericFileName`,
`keepsAnExcludedTableWithAGenericFileNameHidden`, `keepsAnExcludedTableWithAGenericFileNameHiddenAfterARestart`.
