# QRY81: a composite column of a recursive query refused literals in JSON

**Found by** independent testing of the SQL fixes.

**Symptom.** `to_json(coalesce(item, '(none,0)'))` got 0A000, and `CREATE OR REPLACE VIEW` got 42P16. The fix of QRY55 caused it.

**Cause.** The values of such a column carry their field names, and a parsed literal had none. The column's type also differed from the view's old one.

**Fix.** A literal is parsed with fixed names and then cast. The comparison of view columns ignores the difference; no test covers that. Cost: none.

A path of a table's rows (`ARRAY[o]`, then `path || o`) got 42804 if a column had a type modifier, so the recursion's type has none.

**Test.** `QueryLoweringTest.namesTheFieldsOfALiteralInARecursiveQuery` and `extendsAPathOfRowsWithTypeModifiers`.
