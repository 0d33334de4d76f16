# QRY56: `current_setting` missed a `set_config` of its own statement (partly open)

**Found by** independent testing of SQL answers.

**Symptom.** With `set_config` in a common table or earlier in the select list, `current_setting` returned the old value, or got 42704.

**Cause.** The function is stable, so it was evaluated as a constant before the first row.

**Fix.** A call that is bound after a `set_config` is volatile. Cost: a condition with such a call is not pushed.

**Open.** The executor evaluates an expression for a batch of rows, and a select list's subqueries before the list. So a
value that each row sets, or that such a subquery reads, is still wrong. Casts keep the time zone of the statement's start.

**Tests.** `QueryLoweringTest.readsASettingThatTheStatementHasChanged`; `readsASettingThatEachRowChanges` is expected to fail.
