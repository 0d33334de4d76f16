# USER102: an error of a view's table function, aggregate or window function revealed a hidden row

**Found by** independent testing of views and grants.

**Symptom.** In one run, 10 of 23 views failed only if the reader's comparison matched a hidden row. They used `jsonb_array_elements_text`, `generate_series`, `jsonb_object_agg`, `ntile`, `repeat` or `replace`.

**Cause.** `ViewBarriers.canFailOnHiddenRow` checked expressions, but not those operators themselves. It also overlooked that a table function hides the rows for which it returns nothing.

**Fix.** `FallibleOperators` lists the operators that reject ordinary values. One of them below a condition, a join or a table function keeps the reader's comparisons above the view, as does every `repeat`.
A table function counts unless it is known to accept all values. Cost: such a view is read whole for a reader without table grants, and fails for every comparison; not measured.

**Open.** A text that `replace`, `||` or `string_agg` makes too long remains part of [USER22](USER22-error-in-hidden-row.md). Counting those would make look-ups in ordinary views scans, as in [USER80](USER80-fallible-views-are-read-whole.md).

**Test.** `HiddenValuesTest.revealsNoHiddenRowThroughAFailingOperator`, of whose 13 views 12 revealed the row before. `ViewLookupTest` shows that such an operator above the conditions still admits comparisons.
