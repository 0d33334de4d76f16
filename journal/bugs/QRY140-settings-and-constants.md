# QRY140 to QRY142: settings and constants

**Found by** comparisons with PostgreSQL 18. The tests are in `ErrorDifferencesTest`.

| Id | Symptom | Cause | Verdict |
|---|---|---|---|
| QRY140 | `a < 100 OR current_setting('undefined.name') = 'x'` got 42704, although every row has `a < 100` | A stable function was computed before the run, unless it was in an arm of `CASE` or `COALESCE` | Fixed: after that error, a second run leaves it in the operands of `AND` and `OR`. Doing so in the first run would keep such filters from backends. That includes a reader's own call above a barrier (`HiddenValuesTest`). A call in the view's own text still fails before the first row, since otherwise a hidden row would decide it |
| QRY141 | `(u, 'x') = (c, 'a')` got 42P22 as a value if `u` and `c` have different collations | The first pair is compared first, while PostgreSQL folds the whole conjunction to false | Partly fixed: in `AND` and `OR`, an immutable constant moves ahead of the operands that can fail. So `1 / a = 1 AND 1 = 2` is false too. `NestedConstants` adds an operand for the constants that decide from within a nested `AND`, `OR` or `NOT`, as in `1 / a = 1 AND (b AND 1 = 2)` |
| QRY142 | `set_config('search_path', 'a,b', false)` returned `a, b` | The value was normalized | Fixed: it is only validated |

**QRY141 is open** if the deciding constant comes from `CASE` or `coalesce`, or the failing operand is a subquery: `60 / d > 20 OR coalesce(true, f)` gets 22012.
Independent testing of the fix found 46 such errors in 4,871 generated queries; 95c7bc85 has each too. `NestedConstants` looks only through `AND`, `OR` and `NOT`, and a subquery is probably computed before its `OR`.
`evaluatesNoSubqueryOrOperandIfAnyFoldedConstantDecides` is an expected failure.

`(t).granted_column` under column grants is no difference: PostgreSQL 18 also raises 42501.
