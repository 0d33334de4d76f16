# REL61: a filter on char(n) with a nondeterministic collation got 0A000

**Found by.** Independent testing of the PostgreSQL connector.

**Symptom.** `WHERE code = 'ann'` was refused; with `varchar` it was answered.

**Cause.** `CollatedComparison.isApplicable` accepted only `text` and `varchar`.

**Fix.** It accepts `char(n)`. As in PostgreSQL, an untyped, `varchar` or `char(n)` constant is compared as `char(n)`, which ignores its trailing spaces, and any other as `text`.
The look-up of stored values outside a filter needs no change, since no comparison depends on the column's padding. Cost: none.

**Test.** `HiddenValuesTest.filtersAPaddedColumnUnderItsCollation`.
