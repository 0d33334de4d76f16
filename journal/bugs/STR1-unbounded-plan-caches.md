# STR1: distinct queries filled the heap with their plans

**Found by.** Independent testing under stress.

**Symptom.** About 1,400 distinct look-ups through a view with 10,000 literals ended a planner with 1 GB. 18,000 ad hoc
queries left 615 to 794 MB live.

**Cause.** The query log and the caches of templates, classes and compiled plans were limited by counts that ignored
constants, native texts and the size of the heap.

**Fix.** `PlanSizes` estimates a plan's bytes. Each cache has a share of the heap, and a class is weighed again when it
gains a plan. The log counts a shared plan once. A PostgreSQL connection keeps 512,000 characters of prepared
statements. The ad hoc queries then left 114 MB live, and views of ten times the size at most 218 MB. Cost: a traversal
per new plan, not measured, and fewer cached plans and log entries on a small heap.

**Test.** `SmallHeapTest.boundsThePlansOfDistinctTemplates`.
