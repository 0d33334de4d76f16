# STR5: concurrent large statements ended the planner during their analysis

**Found by.** Independent testing under stress.

**Symptom.** 40 concurrent statements with 30,000 `VALUES` rows ended a planner with 1 GB.

**Cause.** Tokens, syntax trees and the bytes that `PlanningBudget` counts were not reserved in the node's memory.

**Fix.** The lexer reserves 160 bytes per token until the analysis ends, and `PlanningBudget` reserves what it counts
until the search ends. Cost: the budget also counts garbage, so some concurrent large statements that would have fitted
get 53200.

**Test.** `SmallHeapTest.reservesTheMemoryOfAnalysis`.
