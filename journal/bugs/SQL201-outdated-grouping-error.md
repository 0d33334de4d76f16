# SQL201: 42803 persisted after a new column had taken over a name

**Found by.** A review of the code.

**Symptom.** `SELECT n, (SELECT count(added) FROM orders) FROM t` gets 42803 while `added` is a column of `t`. It kept that error after `orders` had gained the column. So did 42702 after a rename.

**Cause.** Neither error counted as a sign of an outdated catalog.

**Fix.** Both start a discovery, and the statement is analyzed again. Cost: these errors are reported after that discovery.

**Tests.** `StaleCatalogTest.discoversAColumnThatTakesOverTheNameOfAnAggregatedOuterColumn` and `discoversThatAnAmbiguousColumnWasRenamed`.
