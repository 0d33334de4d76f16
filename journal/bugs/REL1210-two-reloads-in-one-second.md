# REL1210: a second reload of a dictionary within one second went unnoticed

**Found by.** A lead from [REL1060](REL1060-expected-failure-passed-on-busy-cores.md), reproduced through the connector on a real server. No release tracks dictionaries.

**Symptom.** One session read the values 1 and 2 from one row of a dictionary, and its snapshot was confirmed.

**Cause.** The time of a reload has whole seconds, so within that second the token also had the server's statement counter. A statement raises it only at its end,
which for `SYSTEM RELOAD DICTIONARIES` follows its slowest dictionary. A periodic reload raises none, and `LIFETIME(n)` means `MIN 0`, so it can follow another reload at once.
That second case is from reading: the tests' clickhouse-local ran no periodic reload in ten minutes with `LIFETIME(1)`.

**Fix.** Within that second, the token is unique while a `SYSTEM` statement runs, or if the lifetime's minimum is 0 and its maximum is not. `TokenReader` repeats such a reading for up to a second, after which the time alone identifies the state.

**Cost.** In those two cases, a query with several reads waits for up to a second after a reload. Under reloads in every second, it gets 40001 if it reads the dictionary twice or another of its tables changes.

**Test.** `ClickHouseDictionaryReloadTest`. A user who cannot see the counter stands in for the periodic reload.

**Further cost, QRY1272,** from independent testing of the fix: a query with several reads of dictionaries in memory now needs `SELECT ON system.processes`, and gets 42501 without it. The manual and the upgrade steps name that grant. On a loaded machine, such queries took about 50 ms instead of 12 to 31 ms on `c60665fa`.
