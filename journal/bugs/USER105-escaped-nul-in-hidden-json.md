# USER105: `\u0000` in a hidden `json` value reveals its row

**Found by** independent testing of views and grants. 98c91eca has it too.

**Symptom.** A view with `raw ->> 'a'` in a condition, or `jsonb_agg(raw)` below a join, gives 22P05 only if the reader's comparison matches that row.

**Cause.** These operations count as unable to fail.

**Not fixed.** Counting them would turn each look-up in a view with a condition on `json` into a scan. That rule was [tried and undone](USER80-fallible-views-are-read-whole.md) for undecodable values.

**Test.** `HiddenValuesTest.revealsNoHiddenRowThroughAnEscapedNulInJson` is expected to fail.

**Verdict.** Fixed: the operators of `json` are not on the list of [the proof of a barrier](../view-barrier-proofs.md), so the view is closed.
