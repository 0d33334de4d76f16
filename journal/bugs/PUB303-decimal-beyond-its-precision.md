# PUB303: key lists lost a ClickHouse `Decimal` that exceeds its declared precision

**Found by.** Independent testing of the connectors.

**Symptom.** A `SummingMergeTree` summed 75 and 75 in a `Decimal(4,2)`. `amount IN (150, 20)` and a bind join missed that row. A product of three `Decimal(12,2)` values of 9e15 was wrong too.

**Cause.** ClickHouse enforces only the width of a decimal. Shunter dropped the keys, and chose the widths of results, by the declared precision.

**Fix.** In statements, a stored decimal has the precision of its width: 9, 18, 38 or 76. Its integer can hold one more digit, so a list with such a key compares in the next width.
Clients still see the declared type. A cast that is exact only within the declared precision, such as that to `float8`, checks each value and can reject the statement.

Cost: more arithmetic runs in 256 bits. On ClickHouse 26.7, `sum(a * (1 - b))` over 20 million `Decimal(12,2)` rows took 254 ms instead of 151 ms, in one run.
Checking each value against its declared precision instead took 236 ms. Arithmetic and sums on a column of more than 38 digits now run in Shunter.
A key of 77 digits is still dropped, and the widths of products leave no room for the extra digit.

**Test.** `ClickHouseStoredValueTest.findsADecimalThatExceedsItsPrecision` and `multipliesDecimalsThatExceedTheirPrecision`.

## The extra digit

The text above describes the first fix. With the highest integer of a width, a test then showed wrong products such as `d * d * 9` in all but the widest type, and lost keys of 77 digits.

**Fix.** In a statement, a decimal whose precision is 9, 18, 38 or 76 counts as having one more digit, and every other precision is a true bound. The product of two values of one such precision fits twice their width.
A key of 77 digits rejects the statement. **Cost.** Some results use the next width, and a product of four 18-digit factors runs in Shunter.
On one thread of a loaded machine, `sum(a * (1 - b))` over 20 million rows took 471 instead of 414 ms (medians of three).

A cast to the column's own type, such as `amount::numeric(5,2)`, returns an excessive value unchanged under every plan. That stays: PostgreSQL removes such a cast during analysis too,
which is why `SELECT amount ... GROUP BY amount::numeric(5,2)` is valid there.

**Test.** `ClickHouseStoredValueTest.computesWithTheHighestStoredDecimal` and `failsACastOfADecimalThatExceedsItsPrecision`.
