# USER81, USER82 (partly open), USER83: further errors in hidden rows

**Found by.** Independent testing of the fix of [USER22](USER22-error-in-hidden-row.md). In each, a query failed exactly if it matched a hidden row.

| Id | Cause | Fix |
|---|---|---|
| USER81 | A deferred constant of the second run counted as a side effect, which turned off its late reads | That run never has side effects |
| USER82 | The errors of deep JSON, late timestamps and virtual columns started no second run | The first two do |
| USER83 | No read was deferred below a set-returning function in the select list | They are |

**Cost.** A reader's own 22008 is followed by a second run. Not measured.

**Open.** A virtual column, and by reading ClickHouse's `ALIAS`, can raise any error. A second run after each would follow every division by zero of a reader
with one statement per row. Closing the barrier was undone ([USER80](USER80-fallible-views-are-read-whole.md)).

**Test.** `HiddenValuesTest.revealsNoHiddenRowToAComparisonWithAMergedConstant` and `revealsNoHiddenRowThroughAnyOutputColumn`.
`revealsNoHiddenRowThroughAVirtualColumn` is an expected failure.
