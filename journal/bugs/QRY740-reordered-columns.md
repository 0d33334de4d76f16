# QRY740: positional references read the wrong column after a reordering

**Found by.** Independent testing of clients and schema changes. 95c7bc85 has it too.

**Symptom.** After a ClickHouse or lake table was replaced with its columns in another order, `sum(amount)` over `SELECT * ... UNION ALL SELECT * ...` used the old positions on the new rows. So did alias lists and `ORDER BY 2`.

**Cause.** These connectors verify the columns only in a scan of all of them, or on request ([ANS1](ANS1-ANS2-new-column-changes-a-name.md)). A `*` that was pruned made no request.

**Fix.** A set operation, an alias list and an ordinal over a `*` request the verification for the tables that a `*` below them has expanded.

**Cost.** That of ANS1, for these queries. A `*` in a subquery of such an operand counts too.

**Test.** `NewColumnTest.resolvesAPositionAgain`.
