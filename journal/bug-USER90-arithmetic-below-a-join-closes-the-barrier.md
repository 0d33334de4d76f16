# USER90 (open): a look-up reads a whole view that has integer arithmetic below a join, or subtracts dates

**Found by.** Independent testing of the fix of [USER80](bug-USER80-fallible-views-are-read-whole.md).

**Symptom.** For a reader without table grants, a look-up in a view over 1 million orders took 265 to 1,385 ms instead of 18 to 64 ms in 98c91eca, on a busy machine. The answers are right.
The views had `sum(a * b)` of integers below a join or `HAVING`, or `current_date - order_date` in a condition.

**Cause.** `ViewBarriers.canFailOnHiddenRow` admits no filter into a view that can fail on a row which it hides.

**Open.** No change was tried. Both expressions can fail on ordinary data: a product of integers overflows, and a difference of dates fails on `infinity`.
Exempting them would let a reader's comparison decide whether a hidden row raises that error, which is the leak of [USER22](bug-USER22-error-in-hidden-row.md).
docs/security.md names these shapes.

**Test.** `ViewLookupTest.admitsAFilterAboveIntegerArithmeticInAnAggregate` is an expected failure.
