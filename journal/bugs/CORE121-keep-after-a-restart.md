# CORE121: `cluster keep` failed after a restart during the conflict

**Found by.** [An independent record](../promise-check.md#an-independent-record-with-accounts-and-link-faults).

**Symptom.** Two of five planners were recovered by force, and the partition healed. After one of the other three restarted, `keep` of their cluster failed with
"the cluster has no leader". After all five restarted, `keep` of the new cluster failed too. The manual named no other remedy.

**Cause.** A restarted node of the old cluster waits for the members that have left it. One of the new cluster waits for removed members that `cluster.members` still lists.

**Verdict.** A gap in the manual, which now has both remedies. Each was tried once on five processes under load, and lost no observation, view or account of the kept side. Neither has an automated test.
