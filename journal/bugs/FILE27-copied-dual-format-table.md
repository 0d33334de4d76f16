# FILE27: a copy of a Delta table with old Iceberg metadata was refused

**Found by** independent testing of the lake fixes. After a copy in name order, the table got 42P01 with the false reason that its Iceberg
metadata was newer.

**Cause.** `DualFormatLog` compared modification times, which a copy resets.

**Fix.** It compares Iceberg's `last-updated-ms` with the timestamp in the `commitInfo` of Delta's last commit. That also refuses an
outdated Delta log which was copied last. Modification times remain for a commit without `commitInfo`, and for unreadable Iceberg metadata.

**Cost.** Each version of such a table reads the Iceberg metadata file; not measured.

**Test.** `IcebergTest.ordersDeltaAndIcebergByTheTimesInTheirCommits`.
