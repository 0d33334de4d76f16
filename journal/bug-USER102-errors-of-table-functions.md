# USER102: an error of a view's table function, aggregate or window function reveals a hidden row (open)

**Found by** independent testing of views and grants.

**Symptom.** In one run, 10 of 23 views failed only if the reader's comparison matched a hidden row. They used `jsonb_array_elements_text`, `generate_series`, `jsonb_object_agg`, `ntile`, `repeat` or `replace`.

**Cause**, from reading the code. `ViewBarriers.canFailOnHiddenRow` checks expressions, but not those operators themselves, and ignores most texts that are too long.

No fix was attempted, and no test shows it.
