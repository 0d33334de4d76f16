# USER51, USER52: a view's own errors revealed hidden values

**Found by.** Independent testing of the fix of [USER22](USER22-error-in-hidden-row.md).

**Symptom.** The error of `secret::regclass` in a view quoted the value (USER51). An overflow, or a scalar subquery
with two rows, in a view's condition occurred only if the reader's filter matched the hidden row (USER52).

**Cause.** Only data exceptions and the backends' errors were redacted. Only domain errors closed a barrier to filters.

**Fix.** The errors of name lookups and 0A000 are redacted too. Overflows of integers, floats and bounded numerics, and
scalar subqueries that can have two rows, close the barrier. Overflows of numerics, times and aggregates do not, since nearly
every report has such arithmetic; that part of USER22 is open.

**Cost.** Readers without table grants read such a view whole, and get no detail of a running query's 0A000 (but see [USER71](USER71-refusal-without-cause.md)). Not measured.

**Test.** `HiddenValuesTest.quotesNoValueInAnError` and `failsOnAViewsConditionWhateverTheFilter`.
