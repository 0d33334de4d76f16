# REL1060: an expected failure passed on busy cores

**Found by.** Repeated runs of the expected failures beside busy loops.

**Symptom.** `ClickHouseConflictTest.joinsTwoTablesBesideDescribeStatements` passed in 40 of 40 runs, which fails a test run.

**Cause.** The test needs a new value of the server's counter in each of 100 readings. ClickHouse answers `DESCRIBE` before it raises that counter, so two readings could agree.

**Fix.** The test waits for the counter after each `DESCRIBE`. Its assertion is unchanged. It then showed its symptom in 8 of 8 runs beside two busy loops per core.
