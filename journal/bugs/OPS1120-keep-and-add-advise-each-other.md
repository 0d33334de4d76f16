# OPS1120: `cluster keep` advised `add`, and `add` advised `keep`

**Found by.** Independent testing of forced recovery.

**Symptom.** A recovered cluster restarted beside the old majority. `keep` of it named `add` as the remedy, and `add` with its configuration named `keep`.

**Cause.** Its nodes elect a leader, but do not recover beside a related cluster that serves. That leader answered `add` as if both clusters had a majority.

**Fix.** It names both ways out: `add` with the serving cluster's configuration, or `keep` after that cluster is stopped. Cost: none.

**Test.** `ClusterConflictTest.namesTheStepsThatKeepAClusterThatRestartedBesideAServingOne`.
