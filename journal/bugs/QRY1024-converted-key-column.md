# QRY1024: a filter on a ClickHouse view lost rows if the view converted a key column

**Found by.** Independent testing of the connectors.

**Symptom.** A view, a materialized view or a `Buffer` table had a `Date` where the table below had a `DateTime` key. `WHERE at = '2025-01-05'` counted 6,400 of 8,640 rows. A view also keeps its types when the table below is migrated.

**Cause.** ClickHouse applies an `indexHint` to the key of the table below without the conversion. `TablePruning` withheld hints only from columns that a view's text computes.

**Fix.** A column is also hidden from pruning if the relation, or one below it, converts its type (`ConvertedColumns`). The aspect `LAYOUT` includes the columns' types, and a query of a derived relation verifies it for each MergeTree table below. Cost: such a column prunes nothing. A query of a derived relation reads one more row of `system.tables` per table, and is planned again after an `ADD COLUMN` below.

**Test.** `ClickHouseConvertedColumnTest`.
