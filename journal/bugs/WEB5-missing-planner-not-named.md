# WEB5: the list of queries omitted a dead planner silently

**Found by.** Independent testing of the console.

**Symptom.** The list had 2 of a user's 8 slow or failed queries, without a notice.

**Cause.** Only a reachable planner that did not answer caused a warning.

**Fix.** The pages of queries and templates also name each unreachable member. Cost: none.

**Test.** `ConsoleClusterTest.namesAPlannerWhoseQueriesAreMissing`.
