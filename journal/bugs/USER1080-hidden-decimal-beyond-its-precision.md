# USER1080: a cast of a hidden ClickHouse decimal revealed its row

**Found by.** A review of `NumberBounds` after [PUB303](PUB303-decimal-beyond-its-precision.md); reproduced on a planner.

**Symptom.** A `SummingMergeTree` had summed a hidden row to 15000 in a `Decimal(4, 2)`. In a view with `amount::numeric(6, 2) < 200`, a reader's look-up
of that row got 22003, and one of an absent row got no error.

**Cause.** The proof that a cast cannot overflow trusted the declared precision, so the view was open. ClickHouse enforces only the width of the stored integer.

**Fix.** `ReadGuarantees.getExcessDigitCount` states how many more digits a column can have. The proof adds the highest count among a view's scanned columns to each of its numerics.

**Cost.** Such a view is closed, unless the cast has room for the width. That also closes a view whose cast is of another column, or of a `UInt64`, and could not fail.

**Test.** `HiddenEngineValuesTest.revealsNoHiddenDecimalBeyondItsPrecision`.
