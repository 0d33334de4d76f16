# QRY604: in a view, the whole row of a function lacks later columns

**Found by.** Independent testing of the fix of [HIST402](HIST402-whole-row-in-a-view.md). 95c7bc85 has it too.

**Symptom.** The view `SELECT to_jsonb(u) FROM unnest(ARRAY(SELECT p FROM parts p)) u` omits a column that `parts` gained later. PostgreSQL shows it.

**Cause.** `FunctionTableBinder` builds the row from the stored fields, and sets no `currentFields`.

**Fix.** A function whose only result is a relation's row keeps that row's type and current fields. The type makes an outer view store its expansion, as in [QRY601](QRY601-row-of-an-inner-view.md).

**Cost.** As in PostgreSQL, such a view now shows later columns.

**Tests.** `NestedRowViewTest.addsALaterColumnToTheRowOfAFunction` and `keepsTheExpansionOfAFunctionsRowInAnOuterView`.
