# REL15: scans failed with a grant on some columns

**Found by.** Independent testing of the relational connectors.

**Symptom.** With `GRANT SELECT (id, amount)`, scans of a large table failed with 42501.

**Cause.** Page ranges, samples and the versions of copies read `ctid` and `xmin`, which need the privilege on the
table.

**Fix.** Discovery reads that privilege, and the three are used only with it. After a grant is narrowed, such scans can
fail until the next discovery. Cost: such a table is read on one connection, and is not copied.

**Test.** `PostgresSetupTest.readsNoSystemColumnWithAGrantOnSomeColumns`.
