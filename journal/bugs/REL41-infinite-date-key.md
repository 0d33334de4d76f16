# REL41: a comparison of a date key with infinity lost rows

**Found by** independent testing of the ClickHouse connector's fixes.

**Symptom.** Under `readonly = 1`, `day < 'infinity'` on a `Date32` sort key returned no row, and `day > '-infinity'` lost the rows of 1970-01-01.

**Cause.** The key hints of REL4's fix take any constant. The conversion from days to microseconds overflowed, so that infinity became 1969-12-31.

**Fix.** The conversion clamps its input to a value outside every stored type, for all its callers. Such a constant is then compared with the column's number of days.

**Cost.** None known; not measured.

**Test.** `ClickHousePruningTest.comparesADateKeyWithExtremeConstantsForAReadOnlyUser`.
