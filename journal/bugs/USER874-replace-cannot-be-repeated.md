# USER874: a refused `cluster replace` could not be repeated

**Found by.** Independent testing of the fix of LIM16.

**Symptom.** `replace` of a failed member by a returning one advised `--discard-account-changes`. With the option, it reported that the failed one "is not among the members".

**Cause.** The command removes an unreachable member first, so the comparison's refusal came after the removal. Any other failure of the addition had the same effect.

**Fix.** The error says that the member was removed, and `replace` continues with the addition if the cluster lists that name as lost.
A comparison before the removal would not suffice, since the leader may hear the returning node only afterwards.

**Test.** `DroppedDefinitionsTest.completesAReplacementThatWasRefusedAfterItsRemoval`.
