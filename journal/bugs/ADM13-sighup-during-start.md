# ADM13: SIGHUP ended a starting planner

**Found by.** Independent testing of the operator's tools.

**Symptom.** `systemctl reload` during the warm-up ended the process with status 129.

**Cause.** The handler was installed after the start.

**Fix.** It is installed first, and reloads once the start has finished. A signal in the first fraction of a second,
before the JVM runs the command, still ends the process. Cost: none.

**Test.** `StartSignalTest.reloadsAfterTheStart`.
