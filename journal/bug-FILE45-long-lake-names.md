# FILE45: lake columns and tables with names of over 63 bytes could not be named

**Found by** independent testing of the lake connector, for columns; tables had the same mistake.

**Cause.** SQL truncates an identifier to 63 bytes, and the catalog had the whole name.

**Fix.** Discovery exposes truncated names, and `SqlNames` keeps the stored ones in the table's handle. Columns whose names would be equal end in a hash of the
whole name. A number was rejected, because it would pass to another column when one is dropped. Tables whose names would be equal must be declared.
`exclude` applies to both the whole and the truncated name of a table. Stored views find their columns through `LongColumnNames`.

**Cost.** `SELECT *` reports the truncated names. A long column is renamed when another with the same first 63 bytes appears.

**Tests.** `LayoutTest.givesLongColumnsDistinctAndStableNamesOf63Bytes` and `truncatesLongTableNamesUnlessTheyCollide`.
