# QRY31: to_char of an overflowing floating-point value lost its trailing sign

**Found by.** Independent testing of number templates, by comparison with PostgreSQL 18.6.

**Symptom.** `to_char(-1234567::real, '999.99S')` gave `###.` instead of `###.-`. With `V`, a `real` could be rounded differently.

**Cause.** The fix of KA31 wrote no sign if the value's text had no decimals, but the text of an overflow always has a point.
`V` multiplied in double precision.

**Fix.** An overflow gets its sign, and a `real` is multiplied as a `real`. The cost was not measured.

**Test.** `QueryLoweringTest.keepsTheTrailingSignOfAnOverflowingFloat`.
