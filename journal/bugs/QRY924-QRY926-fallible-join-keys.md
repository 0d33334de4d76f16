# QRY924, QRY926: the plan form with join keys that can fail

**Found by.** Independent testing of the fixes of [QRY602](QRY602-cast-key-below-a-lookup.md) and [USER871](USER871-failing-key-in-every-execution.md), which caused them. No release has them.

| Id | Symptom | Cause |
|---|---|---|
| QRY924 | A second equality with a cast to `regclass` got 42P01 for a row that the first rejects | Only a data error led to a run without that form |
| QRY926 | One overflow in the select list made all later executions quadratic | Any data error disabled the form for the template |

**Fix.** The form is deleted: it cured only a slow plan, and made valid queries fail. Cost: QRY602 is open again, so the query of QRY926 is always as slow as that bug makes it.

**Test.** `PlanRetryTest.readsNoSettingForAnItemWithoutAPartner`.
