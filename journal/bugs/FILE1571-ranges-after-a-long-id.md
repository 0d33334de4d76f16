# FILE1571: overlapping months after a long id or a date were added up

**Found by** a tester of the fix of [FILE1422](FILE1422-cumulative-ranges.md), on a real planner: `acct_1234567_jan-mar_2025` beside `acct_1234567_feb-apr_2025`.

**Cause.** That fix moved such ranges from `DateRanges` to `NumberRanges`, which took whatever follows a possible day for a time.

**Fix.** `DateRanges` reads them again, which also covers files in the directories of different days. `NumberRanges` takes no month or quarter for a time. No cost is known.

**Test.** In `ExportDirectoryTest`: `countsNoMonthOfTwoRanges` and `refusesAmbiguousFilesUntilTheyAreDeclared`.
