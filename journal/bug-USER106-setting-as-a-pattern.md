# USER106: a reader extracted hidden text through a setting (partly fixed)

**Found by** independent testing of views and grants. 98c91eca has it too.

**Symptom.** A view had `label LIKE current_setting('app.search')`. After `SET app.search = 'sec\'`, it gave 22025 only if some label, hidden or not, began with `sec`.

**Cause.** A pattern without columns counts as unable to fail, so the condition ran below the join that hides rows.

**Fix.** Behind a barrier, `SettingOperands` keeps each operation on a column and a setting that can fail above the view's other conditions and joins.
Cost: it runs in Shunter, and the view is read whole; not measured. A comparison with a setting is unchanged.

**Open.** The setting is not traced through a subquery's column, and a join's key is not moved.

**Tests.** In `HiddenValuesTest`: `revealsNoHiddenTextThroughASettingAsAPattern`; `revealsNoHiddenTextThroughASettingOfASubquery` is expected to fail.
