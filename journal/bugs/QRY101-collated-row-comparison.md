# QRY101: an ordered comparison of rows with a collated field got XX000

**Found by** independent testing of SQL against PostgreSQL.

**Symptom.** `WHERE (name, id) > ('ann', 1)` failed if `name` had a nondeterministic collation.

**Cause.** The binder changed the operator of each field's comparison, but such a comparison is a function call.

**Fix.** That field is bound once per operator. Cost: none known.

**Test.** `HiddenValuesTest.ordersRowsUnderTheCollationOfTheirFirstField`.
