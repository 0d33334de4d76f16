# QRY70, QRY57: unusual number templates, and rarer forms of listed functions

**Found by** independent testing of the SQL functions. Random templates, compared with PostgreSQL 18.6, showed the others.

**Symptom.** `to_char(x, '999V9S')` put the sign last, and PostgreSQL puts it first. A `0` after `V` shifted the value, digits before `RN`
were written, and `to_number` read a comma under `FM`. `to_char` is pushed, so the answer depended on the plan.
`array_position` with a start and `bit_length(bytea)` got 42883, and `to_date` preferred `DD` to `W`.

**Cause.** The code followed PostgreSQL's manual, which does not describe these combinations. Two overloads were missing.

**Fix.** They follow PostgreSQL's results. With `PR` before `MI` or `SG`, the closing bracket was dropped under `FM` also if the value's text has no point.
None of 6,000 random calls with such templates differs. Cost: none.

**Open.** `pg_timezone_names` has only `name` (QRY57).

**Tests.** `QueryLoweringTest.followsUnusualNumberTemplates`, `closesTheBracketOfATemplateWithTwoSigns` and `acceptsTheRarerFormsOfListedFunctions`; `listsTheOffsetsOfTimeZones` is expected to fail.
