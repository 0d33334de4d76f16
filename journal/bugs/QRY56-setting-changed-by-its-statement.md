# QRY56: `current_setting` missed a `set_config` of its own statement

**Found by** independent testing of SQL answers.

**Symptom.** With `set_config` in a common table or earlier in the select list, `current_setting` returned the old value, or got 42704.

**Cause.** The function is stable, so it was evaluated as a constant before the first row.

**Fix.** A read that is bound after a `set_config`, or lies above one in the plan, is volatile (`SettingChanges`). An operator that calls
`set_config` gets one row at a time. A select list is computed in order up to its last subquery that reads a setting, which then starts after its input.
Cost: a condition with such a read is not pushed, and such a subquery runs for each row of its select list; not measured.

**Refused with 0A000.** Constants and fragments get the time zone before the first row, so a call that changes `TimeZone` fails if a value depends on it.
A subquery's input is buffered, so it cannot read a value that each of several rows sets.

**Verdict: refused.** Between the inputs of a join, and in a subquery over several rows of a common table, nothing orders the change before the read.
`SettingOrder` raises 0A000 for these, and between the inputs of a set operation, unless literals show that the settings differ.

**Tests.** In `QueryLoweringTest`: `readsASettingThatTheStatementHasChanged`, `readsASettingThatEachRowChanges`,
`readsAChangedSettingInASubqueryOfTheSelectList` and `refusesASettingChangeThatTheStatementCannotFollow`; `refusesAReadOfASettingThatNothingOrdersWithItsChange` and `readsASettingThatIsUnchangedOrOrderedAfterItsChange`.
