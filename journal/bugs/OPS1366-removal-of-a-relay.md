# OPS1366: `cluster remove` of the member that relayed a failed link stopped the cluster

**Found by.** Independent testing of the operator's tools.

**Symptom.** With the link between two of three members cut, `cluster status` exited with 0 and the removal of the third succeeded. The two others then had no majority.

**Cause.** `AvailabilityCheck` counts members whose heartbeats and probes are relayed, but statements need direct links to a majority. `add`, and so `replace`, used the same count.

**Fix.** `ReportedLinks` derives the direct links between all members from their heartbeats. `add` and `remove` require an available member with direct links to a majority of the new cluster.
A heartbeat reports a link as failed after one second of silence, and before the first connection, so the command retries this failure until `--timeout`.
`status` names the links that are failed in every sample for 10 s, and exits with 1, which stops a rolling restart before it begins.

**Cost.** One more request in `status`, and 10 s beside a failed link. The refusal takes `--timeout`. The response to an operator has a new optional field; heartbeats are unchanged.

**Limit.** The leader makes both checks, so one of an earlier release makes neither. A link that fails during the command, or silently just before it, can pass.

**Test.** `FailedLinkMembershipTest`. In the finder's case, `status` exits with 1, the removal is refused, and all three planners keep serving.
