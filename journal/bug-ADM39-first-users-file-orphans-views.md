# ADM39: adding the first users file breaks the views that were created before

**Found by** independent testing of the fix of ADM17, which caused it. **Open.**

**Symptom.** After `user add admin` and a restart, `admin` gets 42501 `view owner "admin" no longer exists`.

**Cause.** Without a users file a view stores a plain name as its owner, and an account of `user add` has a creation time too.

**Fix.** None was attempted. A plain name may also be a removed account's, whose views a new one must not inherit. The manual names the repair.

**Test**, expected to fail: `readsAViewThatAnEarlierReleaseCreatedForANewAccount`, which stores such an owner.
