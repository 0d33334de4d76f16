# FILE4: a map with decimal or floating-point keys collapsed into one entry

**Found by** independent testing of the lake connector. `{0.07: 100, 0.19: 250}` became one entry, whose key was the name of a Java class.

**Cause.** `NestedReader` called `String.valueOf` on a key that was wrapped in Jackson's `RawValue`.

**Fix.** A key is formatted as its SQL text, and a struct or list key as JSON. Keys whose text drops nanoseconds raise HV004 if they
collide. Of keys that are truly equal, the last counts, as the Parquet format specifies.

**Cost.** None.

**Test.** `ParquetFormatTest.keepsEveryKeyOfAMap`, `refusesMapKeysThatDifferOnlyInNanoseconds`.

**Follow-up.** The first fix also refused a timestamp or struct key that was merely repeated. The reader compares the stored values of keys with
one text, and the last value of equal keys counts (`ParquetFormatTest.takesTheLastValueOfARepeatedTimestampKey`).
