# The unreleased work of 37bdf6f0

Commit `37bdf6f0` holds work that failed CI and was never released: summaries, gateways, saved tables, the MySQL connector and native queries.
The next commit, `3f97d7a7`, restores the tree of `95c7bc85`. Only fixes of bugs that the released code has too were ported.
`git show 37bdf6f0:journal/bugs` lists that work's own records.

"Test" means that a test failed before the port, on a descendant of the released code. "Reading" means that the verdict comes from the code and that commit's records only.

| Bug | Verdict | Evidence |
|---|---|---|
| A grant on a column also opened a relation named `table(column)` | Ported as [USER670](bugs/USER670-ambiguous-grant.md) | Test |
| A volatile query returned rows written after a revocation | Ported as [USER671](bugs/USER671-volatile-query-after-a-revocation.md) | Test |
| An uncommitted view replaced the input of another user's view | Ported as [USER672](bugs/USER672-uncommitted-view-as-input.md) | Test |
| An undecodable hidden value failed a view whose backend rejected its filter | Ported; the rest of [USER133](bugs/USER133-rejected-filter-of-a-view.md) is open there too | Test |
| ANS1, ANS2: a new column did not change a natural join or an unqualified name | [Ported](bugs/ANS1-ANS2-new-column-changes-a-name.md) | Test |
| REL4: a view used the skipping indexes of an unknown table | Ported; the rest of [REL4](bugs/REL4-null-under-set-index.md) is open there too | Test |
| PLAN3, PLAN4, QRY140, QRY141, FILE70, COPY10, ADM125, ADM70, HIST53 | Ported or fixed separately | See [bugs/](bugs/) |
| UPG1: the first upgraded planner had two connections | Not in the released code. It came from the connections that `GatewayElection` reserves per member | Reading |
| ANS3: a summary counted rows twice | Not in the released code, which has no summaries | Reading |
| TAB1: a view was committed beside a drop of its saved table | Not in the released code, which has no saved tables, and checks the same conflict between views | Reading |
| TAB2: about four catalog commits per second | Its symptom, slow `INSERT`s, needs saved tables. The released code commits views and accounts in the same way. No fix to port | Reading |
| SCALE7: the cost of polling 10,000 tables, and incomplete listings before a table's first use | The listings need definitions per table, which the released code lacks. Its polling cost was not measured. No fix to port | Reading |
| KA39: a spilled `NOT IN` with many NULLs is quadratic | Ported as `NullTestIndex`. It helps only with a selective first column | Reading |
| COPY50: the same in memory, if the first column has few values | What remains of KA39 there, so presumably in the released code. No fix to port | Reading |
| KC27: health checks and other requests exceed `max_connections` | Still to port. The fix is part of the gateways, and caused UPG1 | Reading |
| USER62: an unqualified name waits for a discovery | In the released code. That commit only shortens the wait, through definitions per table | Reading |
| SQL200: a constant in a nested `AND` or `OR` does not prevent an error | What remains of QRY141 in both trees. No fix to port | Reading |
| SQL201: 42803 persists until the next poll after a new column takes over a name | Presumably in the released code, since a query that fails in analysis runs no scan. No fix to port | Reading |
| `PostgresSummaryTest`: "no run has read a summary" | Not in the released code: the test waits for a plan that reads a summary. Why none did is unknown, so a cause in shared code, such as the barriers of copies, is not excluded | Reading |
