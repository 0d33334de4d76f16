# USER113: a hidden row still fails every look-up in some views

**Found by** independent testing of the fix of [USER103](USER103-hidden-row-fails-every-look-up.md).

**Symptom.** 22023 remained with a filter on the table function's output, a second table function, an inner view, or a recursive `EXISTS`. 98c91eca answers such look-ups, and reveals the row.

**Cause.** The function moved only above the operator directly over it.

**Fix.** Filters and further table functions move with it, at [a cost](USER120-lifted-filters-are-slow.md).

**Open.** It does not leave an inner view, whose barrier protects another owner's rows, nor pass a recursive subquery, a join that can fail, or a cross join, as with a table function of constants. Admitting comparisons there would restore the leak.

**Tests.** In `HiddenValuesTest`: `evaluatesATableFunctionOnlyForTheRowsThatItsJoinsKeep`; `evaluatesATableFunctionOfAnInnerViewOnlyForVisibleRows` is expected to fail.

**Verdict.** Refused equally for all filters (`failsOnATableFunctionOfAnInnerViewWhateverTheFilter`). An answer needs the error to travel as a value through the outer view's operators. `security_barrier = false` on both views gives the plan of a user with table grants.
