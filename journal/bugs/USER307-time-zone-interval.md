# USER307: `SET TIME ZONE INTERVAL` gets 0A000

**Found by.** Independent testing of accounts and clients.

**Symptom.** Sequelize 6 cannot connect, since it sends `SET TIME ZONE INTERVAL '+02:00' HOUR TO MINUTE`. `SET TIME ZONE 2` works.

**Cause.** The parser of session commands refused an interval.

**Fix.** `IntervalZoneParser` turns the interval into the name that PostgreSQL gives that offset. Offsets beyond 18 hours get 0A000, like numeric ones.

**Test.** `SessionScriptTest.setsTheTimeZoneToAnInterval` compares intervals with PostgreSQL.
