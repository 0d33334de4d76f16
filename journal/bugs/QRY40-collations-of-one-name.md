# QRY40: a comparison used another column's collation of the same name

**Found by.** Independent testing of the fix of KA35, which caused it.

**Symptom.** With `sales.ci` and `public.ci` in one table, `name = 'ann'` in a select list was true for `Änn`.

**Cause.** `CollatedLookup` searched all columns with an equal type, and the type's name has no schema.

**Fix.** It searches only the column that the value comes from. If several columns have the type and the value
passed through a subquery or a view, the comparison gets 0A000 unless the plan pushes it. The cost was not measured.

**Test.** `QueryLoweringTest.distinguishesCollationsOfOneName`.
