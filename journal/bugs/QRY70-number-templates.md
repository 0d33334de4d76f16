# QRY70, QRY57: unusual number templates, and rarer forms of listed functions

**Found by** independent testing of the SQL functions. Random templates, compared with PostgreSQL 18.6, showed the others.

**Symptom.** `to_char(x, '999V9S')` put the sign last, and PostgreSQL puts it first. A `0` after `V` shifted the value, digits before `RN`
were written, and `to_number` read a comma under `FM`. `to_char` is pushed, so the answer depended on the plan.
`array_position` with a start and `bit_length(bytea)` got 42883, and `to_date` preferred `DD` to `W`.

**Cause.** The code followed PostgreSQL's manual, which does not describe these combinations. Two overloads were missing.

**Fix.** They follow PostgreSQL's results. With `PR` before `MI` or `SG`, the closing bracket was dropped under `FM` also if the value's text has no point.
None of 6,000 random calls with such templates differs. Cost: none.

`pg_timezone_names` had only `name` (QRY57). It now takes the zones, `abbrev`, `utc_offset` and `is_dst` from the included zone database;
all of its 598 rows equalled those of PostgreSQL 18.6. Cost: names that only the JDK has, such as `SystemV/EST5`, are not listed.

**Tests.** `QueryLoweringTest.followsUnusualNumberTemplates`, `closesTheBracketOfATemplateWithTwoSigns`, `acceptsTheRarerFormsOfListedFunctions` and `listsTheOffsetsOfTimeZones`.
