# ADM80: an incomplete users file on two planners ended an account that the third always had

**Found by.** Independent testing of the fix of ADM60 (see [ADM51](ADM51-name-history-with-ldap.md)).

**Symptom.** After the file was corrected, the account's views failed with 42501 on one planner, and after a rolling restart on all.

**Cause.** A removal was reverted only if it still had the planner's own time, but a merge of the histories had replaced that with the other planner's.

**Fix.** `AccountRegistry` follows the record's time through merges, and asks for a peer that has had the account since before the earliest of these times.
After a revert, it does not adopt the same removal again from a peer that has not reverted it yet.

**Cost.** None.

**Test.** `AccountIdentityTest.keepsTheViewsOfANameThatTwoPlannersLacked`, with a reload and with a rolling restart.
