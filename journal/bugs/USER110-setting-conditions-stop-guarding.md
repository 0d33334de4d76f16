# USER110: a view's condition on a setting stopped guarding its other operations

**Found by** independent testing of the fix of [USER106](USER106-setting-as-a-pattern.md), in a form that was undone.

**Symptom.** A cast or table function failed on a row that `label LIKE current_setting(...)` excludes. Look-ups in 500,000 rows took 93 to 304 ms instead of 9 to 14, on a busy machine.

**Cause.** That condition counted as able to fail, so it no longer ran first.

**Fix.** The attempt was undone. No cost.

**Test.** `HiddenValuesTest.guardsACastWithAConditionOnASetting`.
