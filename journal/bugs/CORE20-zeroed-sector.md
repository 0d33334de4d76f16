# CORE20: a single node silently dropped the observations in a zeroed sector

**Found by** independent testing of the fix of CORE17, which caused it. Two or three confirmed observations reached no model, without a warning.

**Cause.** Every gap with a zero sector counted as an unfinished write, however many synced writes followed it.

**Fix.** Each frame stores the offset at which its write began. A gap before the last write is damage, and one inside it is logged.
Frames of older releases lack the offset and are read as before; those releases ignore the field.

**Cost.** About 17 bytes per batch. A zeroed sector inside the last write cannot be told from a crash during it.

**Test.** `BatchLogTest.reportsAZeroedSectorBeforeTheLastGroup`.
