# QRY50, QRY51: consequences of expanding composite results in FROM

**Found by** independent testing of the fix of QRY42.

**QRY50.** In a stored view over `unnest(items) WITH ORDINALITY u(item, position)`, `position` changes from the ordinal to the second
field at the upgrade. That is PostgreSQL's answer for the view's text, so it stays, and the changelog has the upgrade step.

**QRY51.** `to_json(u)` of `unnest(items) u(a, b)` had the aliases as keys, because the expansion created an anonymous row. A sole
composite result keeps its field names, as a table's row does. No cost.

**Test.** `QueryLoweringTest.expandsAnArrayOfRowsInFrom`.
