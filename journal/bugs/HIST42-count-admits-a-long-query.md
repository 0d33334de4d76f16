# HIST42: a count of a query's inputs admitted its long statements

**Found by** independent testing of the fix of [HIST40](HIST40-retry-refused-after-work.md).

**Symptom.** 146 long statements of one user waited instead of 32, and 125 of 160 queries timed out.

**Cause.** The counts that precede a long query are short statements. They were admitted, and the query then counted as admitted.

**Fix.** The plan's own statements are admitted before the counts start. Cost: under overload, a query can be refused although a count would have revealed a short plan.

**Test.** `StagedAdmissionTest`.
