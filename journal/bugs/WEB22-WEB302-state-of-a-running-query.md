# WEB22, WEB302: running queries were all "waiting for" a backend

**Found by.** Independent testing of the console in a browser.

**Symptom.** So was a query that spent 11 s in Shunter's own join, and 19 queued queries looked like the 5 that executed.

**Cause.** Every statement that had been reached and had not returned its last row counted as awaited, also while the operators above it processed a batch.

**Fix.** A statement counts only while the query waits for its rows. The console says "queued" if it has no connection yet. `awaited_backends` of `shunter.running_queries` follows the same rule.
A query that waits for all its connections before its first statement is still shown as executing.

**Test.** `QueryReportTest`.
