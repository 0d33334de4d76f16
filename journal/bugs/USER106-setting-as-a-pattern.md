# USER106: a reader extracted hidden text through a setting (partly fixed)

**Found by** independent testing of views and grants. 98c91eca has it too.

**Symptom.** A view had `label LIKE current_setting('app.search')`. After `SET app.search = 'sec\'`, it gave 22025 only if some label, hidden or not, began with `sec`.

**Cause.** A pattern without columns counts as unable to fail, so the condition ran below the join that hides rows.

**Fix.** Behind a barrier, `ViewPatterns` validates a pattern without columns before any row is read. Cost: a malformed one gets 22025 also where PostgreSQL meets no text that raises it.

**Undone attempt.** Keeping every fallible operation on a column and a setting above the view's joins [broke valid views](USER110-setting-conditions-stop-guarding.md), and [still leaked](USER111-setting-below-a-block.md).

**Open.** A reader can still choose a setting that makes another operation fail on hidden rows: a pattern that also has a column, a regular expression, or arithmetic.

**Tests.** In `HiddenValuesTest`: `revealsNoHiddenTextThroughASettingAsAPattern`; `revealsNoHiddenTextThroughASettingInAPatternWithAColumn` is expected to fail.

**Verdict.** A closed view that reads `current_setting` is refused with 42501 (`refusesAClosedViewThatReadsASetting`). So is one whose conditions depend on `search_path`, or [on a time zone other than UTC](../verdict-review.md#the-time-zone-of-a-closed-view) (`revealsNoHiddenTimeThroughTheTimeZone`). See [the proof of a barrier](../view-barrier-proofs.md).
