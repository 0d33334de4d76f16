# USER81, USER82 (partly open), USER83: further errors in hidden rows

**Found by.** Independent testing of the fix of [USER22](bug-USER22-error-in-hidden-row.md). In each, a query failed exactly if it matched a hidden row.

| Id | Cause | Fix |
|---|---|---|
| USER81 | A deferred constant of the second run counted as a side effect, which turned off its late reads | That run never has side effects |
| USER82 | The errors of deep JSON, late timestamps and virtual columns started no second run | The first two do. JSON in a condition, and a generated column, close the barrier |
| USER83 | A set-returning function in the select list did not count as rejecting rows | It does |

**Cost.** Those views are read whole ([USER80](bug-USER80-fallible-views-are-read-whole.md)), and a reader's own 22008 is followed by a second run. Not measured.

**Open.** A timestamp after the year 294,246 whose read cannot be deferred: closing the barrier would make nearly every PostgreSQL view a scan. By reading, ClickHouse's `ALIAS` columns too.

**Test.** `HiddenValuesTest.revealsNoHiddenRowToAComparisonWithAMergedConstant` and `revealsNoHiddenRowThroughAnErrorThatNoSecondRunAvoids`.
`revealsNoHiddenRowThroughALateTimestampInACondition` is an expected failure.
