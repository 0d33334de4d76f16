# WEB7: during an upgrade, the list of templates took 5 s and reported healthy planners as silent

**Found by** independent testing of a rolling upgrade. The fix of WEB3 caused it.

**Cause.** A planner of an earlier release ignores the second call of that fix, so the page waited for its timeout.

**Fix.** Until all members read the newest format, the page omits that call, and warns that its figures can be partial. No cost.

**Test.** `ConsoleClusterTest.sendsNoNewCallToAMemberOfAnEarlierRelease`.
