# QRY1400: a ClickHouse table `AS merge(...)` of a `Distributed` table failed

**Found by.** A developer, while testing table functions for [QRY1022](QRY1022-other-types-on-a-shard.md).

**Symptom.** `SELECT price` got HV000, "ILLEGAL_COLUMN: ... non constant in source stream but must be constant in result".

**Cause.** Below its `LIMIT`, the scan returns its conditions as a column. The configured server took that column for a constant, and the shards did not.

**Fix.** The column is wrapped in `materialize`. Cost: one byte per row; not measured.

**Test.** `ClickHouseConvertedColumnTest.evaluatesConvertedValuesAboveATableFunction`.
