# USER27: one `user add` stopped all revocations on the older planners of a mixed cluster

**Found by.** Independent testing of the access fixes.

**Symptom.** After `user add`, planners of 98c91eca refused the users file. A removed user kept access there, and
those planners could not restart.

**Cause.** The fix of ADM17 wrote the new key `created_at` under the unchanged format version.

**Fix.** The time is the entry `created_at=TIME` of the user's grants, which 98c91eca ignores and its commands keep.
A YAML comment was rejected because those commands drop it, and the salt because they replace it and every client sees
it. Cost: `check-config` of 98c91eca warns that the entry matches no relation. That release stores a plain name as a
view's owner, so the releases disagree on the owner of a view that such a new account creates during the upgrade, and
refuse to read it; replacing it as an administrator repairs it.

**Test.** `UserCommandTest.writesOnlyTheKeysOfFormat1`; `AccountIdentityTest` still covers ADM17 and ADM31,
and has the view's owner as an expected failure.
