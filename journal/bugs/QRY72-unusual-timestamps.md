# QRY72: unusual timestamp input gave another value

**Found by** random input, compared with PostgreSQL 18.6 during the work on KA30.

**Symptom.** `2024-03-05 pm` was midnight instead of noon, `2024-03-05- 10:20` had an offset instead of a time, and `BC` changed a
Julian day, or a day of the year under the wrong leap rule. `2024-03-05 10:` and `2024 065` were refused.

**Cause.** `DateTimeParser` applied `PM` only to a given hour, resolved days of the year before it knew the era, and ended a date before its trailing separator.

**Fix.** Each follows PostgreSQL, as do a `T` without a time and a time before a date with separators, which are errors. Of 5,000 random inputs, none
has two different values. Some are still valid in only one of the two (KA30). Cost: not measured.

**Test.** `QueryLoweringTest.readsUnusualTimestamps`.
