# USER50, USER53: late column reads leaked hidden rows, and scanned a table once per row

**Found by.** Independent testing of the fix of [USER22](USER22-error-in-hidden-row.md), which caused both.

**Symptom.** With `pg_sleep(0)` in the select list, `name LIKE 'mer%\'` failed exactly if a hidden name matched (USER50).
Such a query on a view of 100,000 rows without a primary key ran until its timeout (USER53).

**Cause.** The look-up is a scan outside the view's barrier, and the reader's filter moved onto it. Without a key, each
look-up was a sequential scan, and every query with side effects had that form.

**Fix.** Each look-up has a barrier of its own. A table without a key is scanned for arrays of visible values ([USER70](USER70-hidden-key-combinations.md)),
and joined. A query with side effects has no late reads; its barriers admit no filter instead.

**Cost.** A reader without table grants reads the whole view in a query with side effects. Not measured.

**Test.** `HiddenValuesTest.appliesNoPatternToAHiddenRow`, `readsALargeTableWithoutAKeyInLinearTime` and `revealsNoHiddenRowToAQueryWithSideEffects`.
