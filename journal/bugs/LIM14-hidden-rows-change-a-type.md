# LIM14: hidden rows affect a view's types (fixed) and a reader's time (open)

**Found by.** Independent testing of the documented limits.

**Symptom.** After a hidden MongoDB row got the value 9.5, a reader's `amount / 2` changed from 3 to 3.5. A look-up of a hidden key whose aggregate overflows took 1.5 to 1.7 times as long as that of an absent key.

**Cause.** A view had the current types of its tables, and any row widens an inferred column. The overflow causes a second run, in which only visible rows can fail.

**Failed attempt.** A prototype kept the first output types of each view, and narrowed a widened column above the barrier. Over the visible amount 7:

| View | At first | After a hidden 9.5 | After a visible 9.5 |
|---|---|---|---|
| `SELECT amount`, read as `amount / 2` | 3 | 3 | Error |
| `SELECT amount / 2` | 3 | Error | Error |
| `WHERE amount / 2 = 3` | One row | No row | No row |

So it hid the fraction only in the first view, and made working views fail.

**Fix.** `CREATE VIEW` stores the types of its tables' inferred columns that can still widen. If one has widened, the binder converts it back directly above the scan, so the whole definition keeps its types (`FixedColumnTypes`).
The conversion fails on a value that does not fit, and the barrier treats it like any other expression that can fail. Four restrictions keep that error from ordinary use:

| Restriction | Without it |
|---|---|
| Only queries with barriers, that is, of readers | An analyst's own view would fail at its first fraction, although it hides nothing from that analyst |
| Only views that hide rows, with the views below them | A view that only omits columns would fail too |
| Comparisons of numbers and null tests read the widened column (`FixedViewType.unwrapComparisons`) | `WHERE amount < 8` would fail on the hidden 9.5 |
| No conversion until a column has widened | Every such view's plans would change |

A query is first analyzed without barriers, to learn whether it needs them. That analysis can fail with the wider type, as `amount & 3` does, so it is then repeated with barriers. The catalogs list the types that the user's queries get.

**Other options.** None was built.

| Option | Problem |
|---|---|
| Read every inferred `bigint` in a view as `numeric` | Changes the answers and types of existing views, also of the many whose columns never widen |
| Use the wider type if a visible row needs it | The result's type would depend on the run, so prepared statements would fail with 0A000 |
| Always start with the second run's plan | Needs that plan for every query of a reader, and the time still depends on the number of hidden rows |

**Open.**

- A configured view has no creation, and a view of an earlier release stored no types. Both follow their tables, as before.
- A condition that computes with the column, or compares a `uuid` or an array, fails on a hidden value that does not fit. Such a view is closed, where one row can fail all queries anyway.
- A column that has widened to `double precision` cannot hold a visible integer above 2^53.
- The time.

**Test.** `FixedViewTypesTest`, and `HiddenEngineValuesTest.keepsAViewsTypeIfAHiddenRowHasAFraction`. `ViewReadCostTest.readsEqualRowCountsForAHiddenAndAnAbsentKey`, which counts transferred rows instead of time, is an expected failure.
