# FILE1422: cumulative and overlapping ranges were added up

**Found by** independent testing of exports as people name them: `Q1-Q2` beside `Q1-Q3`. The developer added `jan-feb` and `jan-mar`, `2025-01_2025-02` and `2025-01_2025-03`, `1-1000` and `1-2000`, and others.

**Cause.** Only two dates with their years were a range, and ranges with one start were left to a rule that knows only full dates.

**Fix.** Different ranges with one start overlap. `NumberRanges` recognizes ranges by their form, without knowing `Q` or `to`: two months, two numbers with one label, or two numbers that ascend in every name.
A range of periods includes its end, and one that cannot be ordered overlaps any other.

**Failed attempt.** The first version took the letters of `b2b_001` for a repeated label. The property test found that.

**Cost.** These need a declaration: `jan1-jan15` beside `jan16-jan31`; `nov-feb` beside any range; `FY2023-FY2024` beside `FY2024-FY2025`; and two numbers that ascend in every name without being a range, such as `01-15` beside `01-16`, or only the weeks `2025-26` and `2025-27`.

**Limit.** `1-1`, `1-2` and `1-3` are also the names of one task's files. `01.01.25-31.01.25` has the form of a date and a time. `week1_to_4` has that of `ga4_events_10`. These, and ranges of weekdays, are series ([FILE1424](FILE1424-repeated-rows-in-a-series.md)).

**Test.** `ExportDirectoryTest.countsNoMonthOfTwoRanges` generates disjoint ranges in 13 schemes, and adds an overlapping one. Also `refusesAmbiguousFilesUntilTheyAreDeclared` and `servesFilesThatCannotOverlapAsOneTable`.

**Partly undone** by [FILE1570](FILE1570-series-read-as-ranges.md): two numbers without a label are no range, and ranges of unknown order overlap only if they have one start.
