# ADM46: a grant on the column `1) name` stopped the planner's start

**Found by** independent testing of the operator's tools. The fix of USER19 caused it.

**Cause.** The check for the parts of a column list required balanced parentheses inside names too.

**Fix.** An extra closing parenthesis is allowed. A name with an unclosed `(` stays refused, because its grant looks like the
first part of a list, such as `t(net (EUR)`. No cost.

**Test.** `UserCommandTest.acceptsGrantsOnNamesWithPunctuation` and `refusesAMalformedGrant`.
