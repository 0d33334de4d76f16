# Separate scans omitted the row policy of a Merge table

**Found by** a review of the fix of REL19, during the work on REL5.

**Symptom.** A Merge table with a row policy was served through scans that did not apply the policy.

**Cause.** A Merge table over engines with and without FINAL is replaced by scans of its tables, so ClickHouse never sees its name.

**Fix.** Such a relation is refused if the plan of its scan shows a row policy. Each query verifies that no policy was added: in `system.row_policies`, or without that grant by `EXPLAIN`.

**Cost.** The refusal. Without the grant, a policy of a merged table also causes it, and each query has one more statement. Not measured.

**Test.** `ClickHouseDerivedRelationTest.neverBypassesTheRowPolicyOfAMergeTable`.
