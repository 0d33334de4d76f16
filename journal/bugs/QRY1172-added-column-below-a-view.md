# QRY1172: `ADD COLUMN` below a ClickHouse view repeats the view's queries

**Found by.** Independent testing of the fix of [QRY1024](QRY1024-converted-key-column.md).

**Symptom.** With 300 views over one table, an `ADD COLUMN` each second delayed queries by up to 2.7 s. At five per second, 2 of 11 queries got 40001.

**Cause.** Each query verifies the types of all columns of the tables below, and a change needs a discovery.

**Kept as that fix's cost.** The types of the key columns alone would not do: a shard evaluates conditions on any column, and any column can decide the type of a view's `USING`.
