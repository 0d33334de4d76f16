# USER72, USER73 (open): further views whose second run decoded hidden rows

**Found by.** Independent testing of the fix of [USER22](USER22-error-in-hidden-row.md).

**Symptom.** A query failed exactly if it matched a hidden row with an undecodable value: below an outer join, if that row's key was NULL (USER72),
and below `DISTINCT`, `GROUP BY` or an inexact join key (USER73).

**Cause.** The look-up of a table without a primary key also searched for the NULL keys of padded rows. Below the other operators, no read is deferred.

**Fix.** The look-up omits padded rows, at no cost. For USER73, closing the barrier worked, but was undone ([USER80](USER80-fallible-views-are-read-whole.md)).
Closing it only in the second run does not help: that run fails too, and only follows a match.

**Test.** `HiddenValuesTest.looksUpNoKeyOfAPaddedRow`. `revealsNoHiddenRowBelowADistinctOrAnInexactKey` is an expected failure.
