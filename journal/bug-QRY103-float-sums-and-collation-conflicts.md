# QRY103: float sums and conflicting collations differ from PostgreSQL (open)

**Found by** independent testing of SQL against PostgreSQL.

**Symptom.** Seen once each under `push`: 1e308 + 1e308 summed to `Infinity` in MongoDB, and `-0` to `0` in MongoDB and Neo4j. A collated column compared with a `name` was answered instead of getting 42P22.

**Cause**, from reading the code. Not established.

No fix was attempted, and no test shows it.
