# REL61: a filter on char(n) with a nondeterministic collation gets 0A000 (open)

**Found by.** Independent testing of the PostgreSQL connector.

**Symptom.** `WHERE code = 'ann'` is refused; with `varchar` it is answered.

**Cause.** `CollatedComparison.isApplicable` accepts only `text` and `varchar`.

**Why it is open.** No fix was tried. The constant and the look-up of stored values would both need the rules of `char(n)` for trailing spaces.

**Test**, expected to fail: `HiddenValuesTest.filtersAPaddedColumnUnderItsCollation`.
