# QRY54: a numeric session zone had the opposite offset in AT TIME ZONE

**Found by.** Independent testing of the SQL functions, by comparison with PostgreSQL 18.6.

**Symptom.** After `SET TIME ZONE -7`, `AT TIME ZONE current_setting('TimeZone')` gave the time of UTC+7.

**Cause.** The setting kept its text. A bare number means hours east in `SET`, and hours west elsewhere.

**Fix.** A number is stored as a POSIX zone such as `<-07>+07`, and a name in its canonical case, as in PostgreSQL. Cost: `SHOW TimeZone` gives that form.
Also as in PostgreSQL, `pg_settings` lists timeouts in milliseconds (a part of QRY57).

**Test.** `SessionTest.storesTheCanonicalFormOfATimeZone` and `listsATimeoutInMilliseconds`.
