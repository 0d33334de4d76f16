# ADM45: during an LDAP outage, an outdated record takes a view owner's new group away

**Found by** independent testing of the operator's tools.

**Symptom.** A planner is down while the owner moves to another group, and starts during an LDAP outage. It, and each planner
that restarts after it, refuses the view until the server returns.

**Cause.** A starting planner uses the groups that all records have in common (ADM38), since records have no order.

**Fix.** Each record has the time of its look-up, and the latest wins. Records without a time are still intersected. The model
version was rejected as the order, since it does not advance in an idle cluster.

**Cost.** The stored groups are rewritten after each refresh, once a minute. A planner whose clock is ahead by more than the time between its last look-up
and a peer's can outrank that peer's revocation until the server returns.

**Test.** `LdapTest.keepsAViewOwnersNewGroupWhenAnOutdatedPlannerStartsDuringAnOutage`.
