# USER842: a division of a named column got 40001 for another query's new fields

**Found by.** Independent testing of the fix of [LIM13](LIM13-field-of-the-second-run.md), whose bound on the runs caused it. 95c7bc85 repeated such a query without a bound.

**Symptom.** Beside a writer of new fields and clients that ran `SELECT *`, `SELECT sum(n / 2)` got 40001.

**Cause.** A run with an integer division was discarded whenever its template had changed, which any new column of its table does.

**Fix.** It is discarded only if a column was widened or renamed, if it reads all columns, or if it now uses or returns other columns.

**Test.** `DivisionBesideNewFieldsTest`.
