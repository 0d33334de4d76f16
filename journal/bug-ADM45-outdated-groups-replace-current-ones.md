# ADM45: during an LDAP outage, an outdated record takes a view owner's new group away (open)

**Found by** independent testing of the operator's tools.

**Symptom.** A planner is down while the owner moves to another group, and starts during an LDAP outage. It, and each planner
that restarts after it, refuses the view until the server returns.

**Cause.** A starting planner uses the groups that all records have in common (ADM38), since records have no order.

**Why it is open.** Two orders were considered, and neither was implemented: the model version at the look-up, and whether the
process has heard from the server. Under both, a planner that lost LDAP earlier than another can outrank a known revocation.
The present rule errs only towards a refusal.

**Test**, expected to fail: `LdapTest.keepsAViewOwnersNewGroupWhenAnOutdatedPlannerStartsDuringAnOutage`.
