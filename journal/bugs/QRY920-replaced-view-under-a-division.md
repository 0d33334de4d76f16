# QRY920: a query with an integer division applied a replaced view to later rows

**Found by.** Independent testing of the fix of [USER842](USER842-division-beside-new-fields.md), which caused it. No release has it.

**Symptom.** While the query waited for a lock, its view was replaced, and then a row changed. It returned the old view over the new row.

**Cause.** The search for fractions after the run installed the new view's template, and ignored the change because the columns were equal. The later check for changed views then compared with that new template.

**Fix.** The check also compares the definitions of the two templates' views. Comparing the revision of the view store failed: each new inferred column raises it too.

**Test.** `DivisionBesideNewFieldsTest.repeatsADivisionIfAViewIsReplacedDuringTheRun`.
