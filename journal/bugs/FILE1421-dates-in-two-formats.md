# FILE1421: a month that was exported under two formats of its date was counted twice

**Found by** independent testing of exports as people name them: `jan25` beside `jan2025`. The developer added `2501` and `202501`, `15012025` and `20250115`, `FY25` and `FY2025`, and others.

**Cause.** Any two different numbers counted as different shares, except for a few pairs of spellings that were converted into each other.

**Fix.** `DateFormats` converts nothing. If a number can be a date in every name, one format must fit all names. A single other value shows that the numbers are counters or ids, so a counter can pass 2025 ([FILE563](FILE563-names-classified-by-chance.md)).
Names with a day must also have the name of the month at one index. `1.0` and `1.1`, and `250115a` and `250115b`, are versions, and `2024-25` overlaps `2025`.

**Failed attempts.** The first version read the bounds of `1-1000` and `1001-2000`, and the counters of `part-25-10` and `part-2025-10`, as dates. Both are exempt. It also refused the stores 1001 to 1035, since its short years started at 10.

**Cost.** A series that changes its format needs a declaration even if no period repeats. So do a few ids that all resemble dates, such as `store_17` beside only `store_2025`.

**Limit.** `25-01-15` and `15-01-25` fit one format, as two days of a series do.

**Test.** `ExportDirectoryTest.countsNoMonthInTwoFormats` tries each pair of 20 formats. Also `refusesAmbiguousFilesUntilTheyAreDeclared`.

**Partly undone** by [FILE1570](FILE1570-series-read-as-ranges.md): short dates of one length share a format.
