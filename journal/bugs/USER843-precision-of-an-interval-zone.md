# USER843: `SET TIME ZONE INTERVAL(7) '1:00'` got XX000

**Found by.** Independent testing of the fix of USER307, which caused it. No release has it.

**Cause.** The precision reached the rounding without being limited to 6.

**Fix.** It passes through `Types.applyModifiers`, like that of a cast. No cost.

**Test.** `SessionScriptTest.setsTheTimeZoneToAnInterval`.
