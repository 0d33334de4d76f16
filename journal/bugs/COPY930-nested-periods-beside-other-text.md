# COPY930: one more partition turned off the check for nested periods

**Found by** independent testing of the fix of [FILE859](FILE859-similar-values-of-a-text-column.md), which caused it. `period=2024/` beside `period=2024-Q1/` was refused, but was counted twice once `period=2025-Q1/` existed.

**Cause.** A sibling that was no number, date or month counted as proof that the column holds arbitrary text. Hours, weeks, quarters and `NaT` qualified.

**Fix.** That exception is removed, also for month names: `month=unknown` does not make `Jan` and `January` two months. A narrower one would need a list of all spellings of a period or a missing value.

**Cost.** Text values such as `Jun` and `June`, or `500` and `500-XL`, need a declaration unless the files store them.

**Test.** `WriterOutputTest.refusesOverlappingPeriodsBesideOtherText`.
