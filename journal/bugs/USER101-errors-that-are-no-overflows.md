# USER101: NaN or a long text in an aggregate revealed a hidden group

**Found by** independent testing of views and grants.

**Symptom.** A view had `sum(score::numeric::integer)` or `max(repeat('*', n))` below `HAVING`. The reader got 0A000 or 54000 only if its comparison matched the hidden group.

**Cause.** Both operations count as overflowing, but the second run defers only 22003 and 22008.

**Fix.** That cast, and `repeat`, `lpad` and `rpad` with a column as the length, keep the reader's comparisons above the view. The first attempt still leaked,
because the second run's wrapper of the argument claimed that it could not fail. Cost: such a view is read whole, and fails for every comparison; not measured.

**Test.** `HiddenValuesTest.revealsNoHiddenRowThroughANaNOrALongText`.
