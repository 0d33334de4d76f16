# FILE23: rows were counted twice while DuckDB overwrote a file

**Found by** independent testing of clients and connectors. `count(*)` was 400,000 in place of 200,000 in about one query of 1,000.

**Cause.** DuckDB writes `tmp_NAME` and renames it, and the finished file counted as data beside `NAME`.

**Fix.** `tmp_NAME` is omitted where `NAME` is a file of the same table, as are the temporary names of download tools. Hiding every `tmp_*`
would drop users' tables.

**Cost.** A lasting file `tmp_NAME` beside `NAME` is no part of the table.

**Test.** `LayoutTest.omitsTheSuccessorOfAFileUntilItIsRenamed`.
