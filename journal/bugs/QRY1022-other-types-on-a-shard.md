# QRY1022: a filter on a `Distributed` table lost rows if a shard's column had another type

**Found by.** Independent testing of the connectors.

**Symptom.** After `MODIFY COLUMN` on the shards alone, `price <= 1.23` omitted a row that `SELECT *` showed with 1.23.

**Cause.** A shard evaluates expressions on its own types, and only its result is converted. Nothing compared the types.

**Fix.** If a known table on a shard has another type than its reader, the scan is below a `LIMIT`, so that the configured server evaluates all expressions. Hiding the column from pruning, as for [QRY1024](QRY1024-converted-key-column.md), was not enough: ClickHouse still sent the condition to the shards. Every query verifies the shards' types with their layouts. Cost: until the types agree, shards send all rows that the other key columns select.

A view that calls `remote()`, `cluster()` or `merge()` has no known shard tables, but the bug did not reproduce there: a relation with unknown tables is always read below that `LIMIT`, because of their possible text indexes.

**Tests.** `ClickHouseConvertedColumnTest.detectsOtherTypesOnAShard` and `evaluatesConvertedValuesAboveATableFunction`.
