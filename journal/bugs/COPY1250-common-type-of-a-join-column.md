# COPY1250: a filter on a ClickHouse view lost rows if `USING` converted a key column

**Found by.** Independent testing of the fix of [QRY1171](QRY1171-unrelated-column-prevents-pruning.md).

**Symptom.** A view joined a `Date` key with a `DateTime` outside UTC by `USING`. A filter on that column returned no row.

**Cause.** The join converts the column inside the view's query, whose result type therefore equals the view's. The index hint reached the `Date` key, as in [QRY1024](QRY1024-converted-key-column.md).

**Fix.** A `DateTime` column that has another type in a table below also counts as converted if a view mentions it in `USING`, or has a natural join. Cost: it prunes nothing.

**Faults of the first fix,** from its independent testing. COPY1251: it compared whole elements of the list, and missed `USING (day AS at)`. COPY1252: it applied to all types, so a join of `Int32` with `Int64` read the whole table; integer, decimal, string and enum pairs gave right answers with the hint.

**Test.** `ClickHouseConvertedColumnTest.filtersTheCommonTypeOfAJoinColumn` and `prunesByAColumnWhoseNameAnotherTableHasWithAnotherType`.
