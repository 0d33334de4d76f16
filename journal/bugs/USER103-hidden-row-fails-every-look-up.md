# USER103: one hidden row failed every look-up in a view

**Found by** independent testing of the fix of [USER102](USER102-errors-of-table-functions.md).

**Symptom.** In `staff CROSS JOIN jsonb_array_elements(doc) JOIN teams ... WHERE is_public`, a hidden JSON `null` gave 22023 for every query, although PostgreSQL answers.
A look-up in a view with a filtered `generate_series` of dates took over 10 s instead of 11 ms, on a busy machine.

**Cause.** The reader's comparisons stayed above the view, while the function stayed below the join. Valid constant arguments counted as able to fail.

**Fix.** `TableFunctionLifter` moves the function above the joins and filters that do not read its output, after which the view admits comparisons again. `FallibleOperators` accepts valid constants.

**Cost.** A view whose condition reads the function's output is still read whole, and fails for every comparison if one row is invalid.

**Tests.** `HiddenValuesTest.evaluatesATableFunctionOnlyForTheRowsThatItsJoinsKeep` and `ViewLookupTest.admitsAFilter`.
