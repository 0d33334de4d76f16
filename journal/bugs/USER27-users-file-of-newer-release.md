# USER27: one `user add` stopped all revocations on the older planners of a mixed cluster

**Found by.** Independent testing of the access fixes.

**Symptom.** After `user add`, planners of 98c91eca refused the users file. A removed user kept access there, and
those planners could not restart.

**Cause.** The fix of ADM17 wrote the new key `created_at` under the unchanged format version.

**Fix.** The time is the entry `created_at=TIME` of the user's grants, which 98c91eca ignores and its commands keep.
A YAML comment was rejected because those commands drop it, and the salt because they replace it and every client sees
it. Cost: `check-config` of 98c91eca warns that the entry matches no relation. That release stores a plain name as a
view's owner. `NameHistory` gives such a view to the account if the view is younger than it. While a member runs 98c91eca, an upgraded planner
stores a plain name too, if that resolves to the same account; otherwise the older planner would refuse the view.

**Test.** `UserCommandTest.writesOnlyTheKeysOfFormat1`; `AccountIdentityTest.readsAViewThatAnEarlierReleaseCreatedForANewAccount` and
`storesAnOwnerThatAnEarlierReleaseFinds`, which checks the stored owner, and does not run 98c91eca.
