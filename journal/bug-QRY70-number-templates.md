# QRY70, QRY57: unusual number templates, and rarer forms of listed functions

**Found by** independent testing of the SQL functions. Random templates, compared with PostgreSQL 18.6, showed the others.

**Symptom.** `to_char(x, '999V9S')` put the sign last, and PostgreSQL puts it first. A `0` after `V` shifted the value, digits before `RN`
were written, and `to_number` read a comma under `FM`. `to_char` is pushed, so the answer depended on the plan.
`array_position` with a start and `bit_length(bytea)` got 42883, and `to_date` preferred `DD` to `W`.

**Cause.** The code followed PostgreSQL's manual, which does not describe these combinations. Two overloads were missing.

**Fix.** They follow PostgreSQL's results. Of 24,000 random calls, 9 still differ, all with `PR` before `MI` or `SG`. Cost: none.

**Open.** The closing bracket of some such templates (QRY70), and `pg_timezone_names` has only `name` (QRY57).

**Tests.** `QueryLoweringTest.followsUnusualNumberTemplates` and `acceptsTheRarerFormsOfListedFunctions`; `closesTheBracketOfATemplateWithTwoSigns` and `listsTheOffsetsOfTimeZones` are expected to fail.
