# REL11: pushed comparisons used the collation of a restored database

**Found by.** Independent testing of the relational connectors.

**Symptom.** After a C.UTF-8 database was replaced by one with an ICU locale, `ORDER BY name LIMIT 1` returned `adam`
instead of `Zoe` until the next discovery.

**Cause.** The per-statement check covered tables and settings, but not the database's locale.

**Fix.** A table's digest includes the database's encoding and locale, and the server's major version, so the query is
retried after a discovery. That also covers a failover. Cost: one catalog row per definition check, not measured.

**Test.** `PostgresSetupTest.detectsARestoreWithAnotherCollation`.
