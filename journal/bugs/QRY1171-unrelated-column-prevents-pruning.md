# QRY1171: a look-up through a ClickHouse view read the whole table

**Found by.** Independent testing of the fix of [QRY1024](QRY1024-converted-key-column.md).

**Symptom.** A view joined `orders` with an `Int64` id and `customers` with an `Int32` id. A look-up by the order's id read 20 million rows instead of 35,000.

**Cause.** The first fix took any column of the same name and another type below a view for a conversion.

**Fix.** In that case the discovery asks ClickHouse for the result type of the view's query, and the column prunes if that is the view's own type. The answer holds while the tables' layouts do, which each query verifies. Cost: one statement per such column and discovery. Without the grants for it, or if it fails, the column prunes nothing.

**Test.** `ClickHouseConvertedColumnTest.prunesByAColumnWhoseNameAnotherTableHasWithAnotherType`.
