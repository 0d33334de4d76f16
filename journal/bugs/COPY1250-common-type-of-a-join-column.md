# COPY1250: a filter on a ClickHouse view lost rows if `USING` converted a key column

**Found by.** Independent testing of the fix of [QRY1171](QRY1171-unrelated-column-prevents-pruning.md).

**Symptom.** A view joined a `Date` key with a `DateTime` outside UTC by `USING`. A filter on that column returned no row.

**Cause.** The join converts the column inside the view's query, whose result type therefore equals the view's. The index hint reached the `Date` key, as in [QRY1024](QRY1024-converted-key-column.md).

**Fix.** A column that has another type in a table below also counts as converted if a view names it in `USING`, or has a natural join. Cost: it prunes nothing, also where the conversion is lossless.

**Test.** `ClickHouseConvertedColumnTest.filtersTheCommonTypeOfAJoinColumn`.
