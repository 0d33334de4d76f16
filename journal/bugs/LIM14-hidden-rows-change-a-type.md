# LIM14: hidden rows affect a view's types and a reader's time (open)

**Found by.** Independent testing of the documented limits.

**Symptom.** After a hidden MongoDB row got the value 9.5, a reader's `amount / 2` changed from 3 to 3.5. A look-up of a hidden key whose aggregate overflows took 1.5 to 1.7 times as long as that of an absent key.

**Cause.** A view has the current types of its tables, and any row widens an inferred column. The overflow causes a second run, in which only visible rows can fail.

**Failed attempt.** A prototype kept the first output types of each view, and narrowed a widened column above the barrier. Over the visible amount 7:

| View | At first | After a hidden 9.5 | After a visible 9.5 |
|---|---|---|---|
| `SELECT amount`, read as `amount / 2` | 3 | 3 | Error |
| `SELECT amount / 2` | 3 | Error | Error |
| `WHERE amount / 2 = 3` | One row | No row | No row |

So it hid the fraction only in the first view, and made working views fail. Narrowing at the scan instead would fail on the hidden value wherever a condition reads it.

**No fix keeps the other promises.** A view returns its query's answer, and the query of the second view returns 3 without the hidden row and 3.5 with it, because any row widens an inferred column.
Only a type that no row can change removes that dependence, which is what declared `columns` are.

**Other options.** None was built.

| Option | Problem |
|---|---|
| Read every inferred `bigint` in a view as `numeric` | Changes the answers and types of existing views, and the column can also widen to `double precision` |
| Always start with the second run's plan | Needs that plan for every query of a reader, and the time still depends on the number of hidden rows |

Declared `columns` keep a table's types, and so those of its views.

**Test.** `HiddenEngineValuesTest.keepsAViewsTypeIfAHiddenRowHasAFraction` is an expected failure. So is `ViewReadCostTest.readsEqualRowCountsForAHiddenAndAnAbsentKey`, which counts transferred rows instead of time.
