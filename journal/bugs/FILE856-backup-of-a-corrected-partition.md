# FILE856: a backup of a partition was counted once the original had been corrected

**Found by** independent testing of the fix of [FILE742](FILE742-similar-partition-values.md), which caused it. After `cp -r month=1 month=1.old` and a correction under the file's name, a sum was 95 instead of 65.

**Cause.** Different files with one UUID counted as proof of one write, but a copy keeps the UUID.

**Fix.** That proof no longer applies to a name with a suffix. Only files that store their directory's value do, which a copy's files do not.

**Cost.** One write by pandas or Spark of `8` and `8.beta` needs a declaration, as in c60665fa. So do `66` and `66 East`, or `2024` and `2024-25`.
Only the meaning of the suffix distinguishes them from a backup.

**Test.** `WriterOutputTest.refusesABackupOfACorrectedPartition`.
