# WEB3: the list of templates showed partial sums

**Found by.** Independent testing of the console.

**Symptom.** A template showed 25 of its 78 runs, and the plan changes of one planner.

**Cause.** Each planner contributed only its own first 50 templates.

**Fix.** A second call asks every planner for all listed templates, and the page sums the plan changes. Cost: one more
round trip.

**Test.** `ConsoleClusterTest.listsATemplateWithTheRunsOfEveryPlanner`.
