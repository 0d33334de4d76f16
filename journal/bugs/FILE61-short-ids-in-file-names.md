# FILE61: a stem's table lacks files whose short id looks like a word

**Found by.** The test of [FILE60](FILE60-random-ids-in-file-names.md).

**Symptom.** With 40 files `t/ev_2024_ID.parquet` and ids of 4 hexadecimal digits, `t` is refused with the declaration that serves it. But `t_ev` is served with the 8 files whose id has only decimal digits.

**Cause.** `events_0957` and `events_feed` can be one dataset or two, and their names do not show which. Refusing each stem that is a prefix of another would refuse `store` beside `store_sales`.

**Test.** `FileNamingTest.keepsFilesWithShortIdsInOneTable` is an expected failure.

**Verdict.** Open. A declared path has all its files.
