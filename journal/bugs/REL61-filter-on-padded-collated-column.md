# REL61: a filter on char(n) with a nondeterministic collation got 0A000

**Found by.** Independent testing of the PostgreSQL connector.

**Symptom.** `WHERE code = 'ann'` was refused; with `varchar` it was answered.

**Cause.** `CollatedComparison.isApplicable` accepted only `text` and `varchar`.

**Fix.** It accepts `char(n)`. As in PostgreSQL, an untyped, `varchar` or `char(n)` constant is compared as `char(n)`, which ignores its trailing spaces, and any other as `text`.
The look-up of stored values outside a filter needs no change, since no comparison depends on the column's padding. Cost: none.

A first version resolved each item of an `IN` list alone, so `code IN ('ann '::text, 'bob')` missed a row. The items now get their common type first.
The comparison with PostgreSQL that showed this also found that a `varchar` column's trailing spaces counted against a `char(n)` constant. These two are now compared as `char(n)`.

**Test.** `HiddenValuesTest.filtersAPaddedColumnUnderItsCollation` and `comparesACollatedVarcharWithAPaddedConstant`.
