# ADM91: the query history outlived a shorter retention

**Found by** independent testing of accounts and administration.

**Symptom.** After a restart with `history_retention: 0s`, `shunter.query_history` returned earlier statements for up to 11 minutes.

**Cause.** The retention applied only to whole files of ten minutes, and never to the current one.

**Fix.** Reads omit expired entries. With `0s`, the first cleanup, a minute after the start, deletes every file. Cost: none.

**Test.** `QueryArchiveTest.appliesAShorterRetentionToTheCurrentFile`.
