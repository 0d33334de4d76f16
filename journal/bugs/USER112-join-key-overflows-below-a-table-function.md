# USER112: a join key overflowed on a row that a table function removes

**Found by** independent testing of the fix of [USER103](USER103-hidden-row-fails-every-look-up.md).

**Symptom.** A view gave 22003 for a row with an empty JSON array, where PostgreSQL answers.

**Cause.** The function was moved above a join whose key can overflow.

**Fix.** It moves only above operators that cannot fail at all. Cost: such a view is read whole; not measured.

**Test.** `HiddenValuesTest.evaluatesNoJoinKeyForARowThatATableFunctionRemoves`.
