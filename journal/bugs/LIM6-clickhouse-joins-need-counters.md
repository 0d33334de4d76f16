# LIM6: queries of several ClickHouse tables depend on the server's counters (open)

**Found by.** A review of the promises against the code.

**Symptom.** A join gets 42501 if the backend's user has only `SELECT` on its tables. It gets 40001 if another client runs `DESCRIBE` during each attempt, although no table changes.

**Cause.** An insert that is dropped again leaves no trace in a table, so Shunter compares the server's counters of other statements. `DESCRIBE` raises the same counter as `DROP PARTITION`.

**Not fixed.** [No other exact proof exists](../verdict-review.md#joins-of-local-tables). Grant the counters, or declare `version_columns`. [KA8](KA8-conflicts-under-inserts.md) has the conflicts under inserts.

**Tests.** Both tests of `ClickHouseConflictTest` are expected failures.
