# WEB6: three misleading texts of the console

**Found by.** Independent testing of the console.

**Symptom.** A long query was cut without a mark. A changed password read as "The planner does not answer". Time was
spent beside "0 experiments and probes were allowed".

**Cause.** The page did not know the length limit, treated every failure alike, and misnamed a counter that omits
probes.

**Fix.** A text at the limit gets a mark, the status 401 or 403 has its own message, and the note says that the time
includes probes. Cost: none.

**Test.** `ClientTest.showsTheConsoleInABrowser` checks the three texts.
