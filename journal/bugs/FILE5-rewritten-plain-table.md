# FILE5: a rewritten plain table kept its old types and columns

**Found by** independent testing of the lake connector. After `quantity` was rewritten as `int64`, `quantity / 2` was still 3.5, and a
renamed column read as NULL, until the next refresh.

**Cause.** A query looked only for new column names.

**Fix.** A listing of the whole table derives the columns as discovery does, and a difference raises HV000, on which the server reads the
tables again. A narrowed listing checks for wider types. For a column that none of its files stores with exactly its type, it also lists the
file that did at discovery, and the whole table only if that file has changed.

**Cost.** One more single-file listing for a narrowed query of files that lack a column; not measured.

**Test.** `LayoutTest.noticesANarrowedOrVanishedColumn`.
