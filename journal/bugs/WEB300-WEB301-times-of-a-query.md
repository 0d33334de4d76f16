# WEB300, WEB301: a query's page omitted discarded runs, and its times did not add up

**Found by.** Independent testing of the console in a browser.

**Symptom.** After a timeout the page showed only the fallback: 18.8 s of a 21.3 s join appeared nowhere. Another query took 11.3 s, with waits of 541 ns and an execution of 5.57 s.

**Cause.** The query log kept only the last run. Its execution time summed all runs of the last request without their waits, while its waits were those of the last run, summed over parallel statements.

**Fix.** The page shows wall-clock intervals that cannot overlap: planning, discarded runs, the last run's waits for connections, the rest of that run, and replication.
What remains of the elapsed time is shown as analysis and other waits. The longest discarded run is kept with its statements, and is listed among the alternatives.
The columns of `shunter.queries` are unchanged, since the check of P3 reads them.

**Cost.** An entry with a discarded run retains a second plan, within the log's existing memory limit. Entries that an earlier release archived show no discarded time.

**Test.** `QueryReportTest.accountsForARunThatTimedOut` after a real timeout. `ClientTest.showsTheConsoleInABrowser` adds up the page's figures, once of a real query and once with a discarded run added to its response.
