# LIM14: hidden rows affect a view's types and a reader's time (open)

**Found by.** Independent testing of the documented limits.

**Symptom.** After a hidden MongoDB row got the value 9.5, a reader's `amount / 2` changed from 3 to 3.5. A look-up of a hidden key whose aggregate overflows took 1.5 to 1.7 times as long as that of an absent key.

**Cause.** A view has the current types of its tables, and any row widens an inferred column. The overflow causes a second run, in which only visible rows can fail.

**Options.** None was built.

| Option | Problem |
|---|---|
| Store the types with the view, and narrow its output | A visible fraction then fails the view until it is replaced. The view's own conditions and aggregates still use the wider type, and a view of the configuration stores nothing |
| Read every inferred `bigint` in a view as `numeric` | Changes the answers and types of existing views, and the column can also widen to `double precision` |
| Always start with the second run's plan | Needs that plan for every query of a reader, and the time still depends on the number of hidden rows |

Declared `columns` keep a table's types, and so those of its views.

**Test.** `HiddenEngineValuesTest.keepsAViewsTypeIfAHiddenRowHasAFraction` is an expected failure. So is `ViewReadCostTest.readsEqualRowCountsForAHiddenAndAnAbsentKey`, which counts transferred rows instead of time.
