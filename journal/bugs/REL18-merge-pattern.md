# REL18: a POSIX class in the pattern of a Merge table failed every query

**Found by** independent testing of the ClickHouse fixes.

**Symptom.** `[[:digit:]]` gave 40001 permanently, and `(?P<name>...)` ended the backend's discovery.

**Cause.** The discovery evaluated the RE2 pattern with `java.util.regex`, and each query verified the result with ClickHouse.

**Fix.** ClickHouse lists the merged tables, with the same condition as the verification.

**Cost.** One more statement per Merge table and discovery. Not measured.

**Test.** `ClickHouseDerivedRelationTest.matchesThePatternOfAMergeTableAsClickHouseDoes`.
