# QRY922: `ROW(t.*)` and an outer query's `t.*` read the wrong column after a reordering

**Found by.** Independent testing of the fix of [QRY740](QRY740-reordered-columns.md). 95c7bc85 has it too.

**Symptom.** `(ROW(t.*)).f2` and `(SELECT y FROM (SELECT t.*) q (x, y))` used the old positions of a replaced ClickHouse or lake table.

**Cause.** `ROW` recorded no positional use, and an alias list looked for scans only inside its own subquery.

**Fix.** Both request the verification of all tables that a `*` has expanded so far. Cost: that of QRY740, also for an outer query's whole row.

`VALUES (t.*)` was one record, so `(VALUES (t.*))` gave `(1)` instead of `1`, and an alias list got 42P10. Its rows are now bound like those of `ROW`.

**Tests.** `NewColumnTest.resolvesAPositionAgain` and `ErrorDifferencesTest.expandsAWildcardInValues`.
