# ADM94: an account ended if its name returned during a partition or a rolling upgrade

**Found by.** Independent testing of accounts. The fix of [ADM17](ADM17-reused-user-name.md) caused it.

**Symptom.** One planner's users file briefly lacked a hand-written account, while its peers were unreachable or ran 98c91eca. The account lost its views and history permanently.

**Cause.** A removal is reverted if a peer confirms the account. An unreachable peer counted as one that denies it, and 98c91eca never answers.

**Fix.** The planner asks again until a peer confirms or every member has answered. While a member runs 98c91eca, an unchanged verifier suffices.
That needs the earlier verifier, which a planner knows only if a reload removed the name.

**Cost.** During a rolling upgrade, a new account with a removed one's name and verifier is the same account, as in 98c91eca. One request per second and returned name while a member is unreachable.

**Test.** `AccountContinuityTest.restoresAnAccountAfterAPartition` and `restoresAnAccountBesideAMemberOfAnEarlierRelease`.
