# QRY1535: a ClickHouse table `AS merge('pattern')` lost rows of a `SummingMergeTree`

**Found by.** Independent testing, and the search for other effects of the cause of [QRY1534](QRY1534-mongodb-engine-behind-nested-merge-calls.md).

**Symptom.** If the table lacked a summed column, queries silently omitted the rows whose other sums were zero. The call with two arguments was refused.

**Cause.** Discovery listed the tables of `merge()` only for two arguments, and took a table's comment for the second one. So it saw no summed column, locally or on a shard.
The checks of snapshots, converted columns and skipping indexes treat the tables of a local `merge()` as unknown, whatever its arguments.

**Fix.** The pattern of a call with one argument is matched in all databases. A table that lacks a summed column of a match is not served; the error names both remedies.
Assuming the table's own database would be wrong: ClickHouse 26.7 uses the current database of the `CREATE` statement, does not store it, and uses the server's default database after a restart.

**Cost.** A matching table of another database can cause a refusal, through other summed columns or unreachable shards. Naming the database in the call avoids that.

**Test.** `ClickHouseDerivedRelationTest.findsTheSumsBelowAMergeCallWithoutADatabase`.
