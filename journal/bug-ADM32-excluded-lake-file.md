# ADM32: an excluded lake table was served under the name of its directory

**Found by** independent testing of the operator's tools. With `exclude: [hr_salaries]`, deleting `hr/sites.parquet` made the salaries the
table `hr`.

**Cause.** Whether a file is a table depends on the other files' columns, and `exclude` applied only to the resulting name.

**Fix.** Discovery and queries refuse an undeclared directory if `exclude` matches the name that one of its files could have.

**Cost.** `exclude: ["orders_*"]` also hides the table of `orders/data.parquet`, until its path is declared.

**Test.** `LayoutTest.neverServesAnExcludedFileAsAPartOfItsDirectory`.
