# USER100: a view's shared common table revealed hidden rows

**Found by** independent testing of views and grants.

**Symptom.** A common table with two references divided by zero in a hidden row. The reader got that error only if its comparison matched the row, and found its salary in 20 queries.

**Cause.** The check of a view's own errors looked for conditions above each expression. A shared definition is no descendant of its references, so it seemed to have none.

**Fix.** A shared definition always counts as below a condition. Cost: a reader without table grants reads such a view whole if the definition can fail; not measured.

**Test.** `HiddenValuesTest.revealsNoHiddenRowThroughACommonTableWithTwoReferences`.
