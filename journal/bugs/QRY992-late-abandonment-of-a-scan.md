# QRY992: a needless scan ran until its row cap

**Found by.** A full test run, once in four.

**Symptom.** A join read 12 million rows of a large table, although its other input had returned 2 rows at once. The answer was right. It happened in 1 of 150 executions on busy cores.

**Cause.** `StagedExecution` searched for a faster plan once per finished input, and then stopped only the statements that were pending at that instant.
If the scan had not started yet, nothing was stopped, and the result of the search was lost.

**Fix.** The monitor keeps that result, and abandons the run at the first check that finds a pending statement. Cost: none.

**Tests.** `StagedExecutionTest.smallResultAbandonsAScanThatStartsLater` starts the scan after a slow subquery, and timed out without the fix. `smallResultAbandonsTheRunningScan` showed the bug first.
