# CORE43: `add` while one of three members was down stopped the cluster

**Found by** independent testing of changes of members. Both running members refused connections until the third returned.

**Cause.** A new member counts towards the majority at once, but recovers only with a majority of the larger view, or with every member.
Two of four are neither.

**Fix.** `AdminService` adds no member while the unreachable ones would leave the larger view without a majority. The command retries until its timeout, so a
member that is only restarting causes no failure.

**Open.** A member that fails after this check, and before the new one has recovered, has the same effect.

**Cost.** Such an `add` fails; `replace` works.

**Test.** `MembershipTest.addsNoMemberThatWouldLeaveNoMajority`.
