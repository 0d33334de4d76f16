# FILE61: a stem's table lacks files whose short id looks like a word

**Found by.** The test of [FILE60](FILE60-random-ids-in-file-names.md).

**Symptom.** With 40 files `t/ev_2024_ID.parquet` and ids of 4 hexadecimal digits, `t` is refused with the declaration that serves it. But `t_ev` is served with the 8 files whose id has only decimal digits.

**Cause.** `events_0957` and `events_feed` can be one dataset or two, and their names do not show which. Refusing each stem that is a prefix of another would refuse `store` beside `store_sales`.

**Fix.** A generator's ids have one position and one length. So a query of a stem's table fails if another file has a word where one of its own has a number or an id of that length.
`store` and `store_2024` beside `store_sales` stay served. If hexadecimal ids of 4 to 7 digits explain all the names, the directory is one table, as in 38670cd3.

**Cost.** `orders_2024` beside `orders_late` is refused, and `sales_2024` beside `sales_feed` is one table, even if they are two datasets.

**Tests.** `FileNamingTest.keepsFilesWithShortIdsInOneTable` and `refusesAStemWhileAnotherFileMayHaveItsId`.
