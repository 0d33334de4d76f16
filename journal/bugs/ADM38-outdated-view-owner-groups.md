# ADM38: an outdated planner gave a revoked view owner her groups back

**Found by.** Independent testing of the fixes of the operator's tools.

**Symptom.** A planner was down while a view's owner left her group. When it started during an LDAP outage, all planners
served the view again.

**Cause.** The fix of USER16 represented "no group" like "never looked up", so the planners that knew of the revocation
asked their peers, and got only the outdated answer.

**Fix.** An empty membership is kept, stored and sent to peers. A planner compares its stored groups with its peers' (see ADM45)
before it uses them, and again whenever a peer becomes reachable, until the server has answered.
Cost: revoked users stay in the refresh until a restart; not measured.

**Test.** `LdapTest.keepsAViewOwnerRevokedWhenAnOutdatedPlannerStartsDuringAnOutage`.
