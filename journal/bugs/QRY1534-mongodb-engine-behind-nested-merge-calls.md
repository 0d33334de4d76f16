# QRY1534: ClickHouse's `MongoDB` engine failed behind `merge('pattern')` and nested `merge()` tables

**Found by.** Independent testing of the fix of QRY1273.

**Symptom.** HV000, "Only simple queries are supported", for every query of such a table.

**Cause.** Discovery knew no tables of a call with one argument, as in [QRY1535](QRY1535-merge-call-without-a-database.md). It also expanded only one level of `merge()`.

**Fix.** The search for the engine follows `merge()` tables at every depth, with either form of arguments.

**Cost.** These relations are read whole. So is a table `AS merge('pattern')` whose pattern matches a `MongoDB` table of any database.

**Test.** `ClickHouseMongoEngineTest.evaluatesAConditionAboveAnIndirectRead`.
