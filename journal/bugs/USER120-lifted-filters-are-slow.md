# USER120: a view joins before it filters a table function's output (a cost)

**Found by** independent testing of the fix of [USER113](USER113-table-function-stays-below-a-join.md).

**Symptom.** A view with a selective filter on `jsonb_array_elements_text` and a large join took 10 to 14 s instead of 0.2 to 0.6 s for a reader without table grants, in single runs on a busy machine.

**Cause.** The function and its filter run after the join, which may hide the rows on which they fail.

**Kept.** The other order fails every query for one invalid hidden row, where PostgreSQL answers.

**Test.** `HiddenValuesTest.evaluatesATableFunctionOnlyForTheRowsThatItsJoinsKeep` requires this order.

**Verdict.** Fixed: only the run that follows an error lifts the function. The query took 68 ms instead of 1,498 (`ViewLookupTest.filtersTheOutputOfATableFunctionBeforeAJoin`).
