# STR644: periodic DDL can fail a long federated query with 40001 (open)

**Found by.** Independent testing of the fix of HIST502, which caused it.

**Symptom.** A query reads a materialized view, waits 4 s for another backend, and reads the first again. Beside a `REFRESH` every 2 s, 2 of 8 got 40001; 95c7bc85 answered all.

**Cause.** A transaction that has been idle for 1 s yields to waiting DDL, since it cannot tell a wait from a deadlock, and each retry can yield again.

**Why the fix of HIST502 stays.** The deadlock blocked the database's own applications until `statement_timeout`. A retry that reads the other backends first would avoid both; it is not built.

**Test.** `InterruptedRetryTest` is an expected failure. Each read of its second backend lasts until a `REFRESH` in the first has ended.
