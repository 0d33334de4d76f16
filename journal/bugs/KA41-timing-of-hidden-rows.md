# KA41: a query's time can depend on the rows that a view hides

**Found by.** A review of the documented limits.

**Symptom.** Not reproduced here: the manual admits it.

**Cause.** Comparisons with constants run inside a view, on the backends' indexes, so their time depends on all rows.
PostgreSQL's security barriers have the same limit.

**Fix.** None. Only reading the whole view for every query, without the reader's conditions, would remove the dependence
on the reader's values, and a lookup in a large view would then be a scan. The counters that gave exact answers are
hidden from such readers.

**Test**, expected to fail: `HiddenValuesTest.transfersTheSameRowsWhetherOrNotAHiddenRowMatches`. It counts rows, since no threshold of
time is reliable on a busy machine.

**Verdict.** Defined: time is outside the guarantee, as in PostgreSQL. `hidesTheRowsThatAMatchOfAHiddenRowTransfers` asserts that the reader sees no counter of that work.
