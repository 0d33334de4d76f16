# CORE43: `add` while one of three members was down stopped the cluster

**Found by** independent testing of changes of members. Both running members refused connections until the third returned.

**Cause.** A new member counts towards the majority at once, but recovers only with a majority of the larger view, or with every member.
Two of four are neither.

**Fix.** `AdminService` adds no member while the unreachable ones would leave the larger view without a majority. The command retries until its timeout, so a
member that is only restarting causes no failure.

A member, such as the leader, can also fail after this check. So a node that has applied its own addition as the last change of members recovers with a majority of the
other members (`RecoveryQuorum`). That intersects every majority of both memberships, and the change has retired all earlier ones.

**Cost.** Such an `add` fails; `replace` works.

**Tests.** `MembershipTest.addsNoMemberThatWouldLeaveNoMajority`, and `AdditionTest.servesIfTheLeaderCrashesBeforeTheAddedMemberHasRecovered`.
