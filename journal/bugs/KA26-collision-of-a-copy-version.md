# KA26: two states of a PostgreSQL table could have the same version

**Found by.** A review of the documented limits.

**Symptom.** None was observed. After a collision, a planner would have answered from a stale copy.

**Cause.** The version was a sum of 64-bit hashes of each row's `ctid` and `xmin`, and a 32-bit `xmin` recurs.

**Fix.** The version is the SHA-256 of these values, of the sign of each `age(xmin)`, and holds the snapshot's `xmax / 2^30`.
Within one such range, a later row with the `ctid` and `xmin` X of an earlier one needs a transaction X that was either not
yet assigned at the first reading, so that the sign differs, or in progress, so that VACUUM could not free the `ctid`.
Cost: the digest of 50,000 rows takes 20 ms instead of 6 (medians of 40 on a busy machine), and one reload of each copy per 2^30 transactions.

**Test.** `PostgresCopyTest.givesEachStateItsOwnCryptographicDigest`. It constructs neither a collision nor a wraparound.
