# USER90: a look-up read a whole view that has integer arithmetic below a join, or subtracts dates (partly open)

**Found by.** Independent testing of the fix of [USER80](USER80-fallible-views-are-read-whole.md).

**Symptom.** For a reader without table grants, a look-up in a view over 1 million orders took 265 to 1,385 ms instead of 18 to 64 ms in 98c91eca, on a busy machine. The answers are right.
The views had `sum(a * b)` of integers below a join or `HAVING`, or `current_date - order_date` in a condition.

**Cause.** `ViewBarriers.canFailOnHiddenRow` admitted no filter into a view that can fail on a row which it hides.

**Fix.** The argument of `sum`, `avg`, `min`, `max` or `count` may overflow if the view only outputs the result. After an overflow, the second run (`AggregateOverflows`)
counts the overflows of each group, and raises the error above the barrier. The exemption without that run reopened the leak of [USER22](USER22-error-in-hidden-row.md) in the test.
Cost: the second run computes such an aggregate in Shunter, row by row; not measured.

**Open.** An expression that decides whether a row is visible still closes the barrier. If `current_date - order_date` fails on `infinity` in row 9, that row is neither visible nor hidden.
An error only for the filters that match it reveals its columns; omitting it is a wrong answer; and an error for every filter takes a read of all rows.
`order_date > current_date - 9000` cannot fail on a row, and admits filters.

**Test.** `ViewLookupTest.admitsAFilterAboveIntegerArithmeticInAnAggregate` and `admitsNoFilter`; `HiddenValuesTest.revealsNoHiddenRowThroughAnOverflowInAnAggregate`.
`ViewLookupTest.admitsAFilterAboveADifferenceOfDatesInACondition` is an expected failure.

**Verdict.** Impossible, by the argument above. `shunter.views` names the expression, and the owner can rewrite it or set `security_barrier = false`. See [the proof of a barrier](../view-barrier-proofs.md).
