# QRY1173: a view that only outputs the sum of a cast ClickHouse decimal was closed

**Found by.** Independent testing of the fix of [USER1080](USER1080-hidden-decimal-beyond-its-precision.md).

**Symptom.** With `sum(a::numeric(8, 2))` of a `Decimal(5, 2)`, the view was closed, and one hidden row beyond the precision failed every query.

**Cause.** `AggregateOverflows` trusted the declared precision, and so deferred no overflow. The view's proof then used the stored width.

**Fix.** Both use the bounds of the stored width. Cost: such an aggregate counts its overflows, as others do.

**Test.** `HiddenEngineValuesTest.defersTheOverflowOfAHiddenDecimalInAnAggregate`.
