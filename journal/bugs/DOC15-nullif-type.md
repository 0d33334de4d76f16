# DOC15: NULLIF of two temporal types had the wrong type

**Found by.** Independent testing of the document connectors.

**Symptom.** `nullif(timestamp, timestamptz)` was a `timestamptz`, and `nullif(date, timestamp)` a `timestamp`.

**Cause.** The result was the operand as converted for the comparison, which PostgreSQL does without a cast.

**Fix.** For these types only the comparison converts its operand.

**Cost.** None.

**Test.** `QueryLoweringTest.keepsTheTemporalTypeOfTheFirstArgumentOfNullif`.
