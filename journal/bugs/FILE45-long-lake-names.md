# FILE45: lake columns and tables with names of over 63 bytes cannot be named (open)

**Found by** independent testing of the lake connector, for columns; tables have the same fault.

**Cause.** SQL truncates an identifier to 63 bytes, and the catalog has the whole name. `SELECT *`, an alias list and a declared table name work.

**Failed attempt.** Discovery exposed truncated names, with a hash where two would be equal. Views, grants and filters store names, so that gave
wrong answers and leaks: [FILE50, FILE51 and FILE52](FILE50-truncated-lake-names.md). It was undone before any release.
Resolving an identifier to the one longer name that starts with it was not built: a query would then read another column once that replaces the first.

**Narrowed.** A query of a long table name was told that it "does not exist". Its truncation is now reported as not served, with the declaration, also by `check-config`.

**Test.** `LayoutTest.givesTheReasonForATableNameOfOver63Bytes`, and `LongStoredNameTest.selectsAColumnByItsLongName`, which is expected to fail.
