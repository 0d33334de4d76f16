# CORE102: many large views made catalog queries and reloads fail with 53200

**Found by.** Independent testing of the core.

**Symptom.** With 120 views over one with 20,000 keys in `NOT IN`, `pg_class`, `information_schema.columns` and
`pg_reload_conf()` failed on an idle planner with a 1 GB heap.

**Cause.** The lexer's memory reservation lasted for the whole statement, and these statements analyze every view. Since
the fix of CORE92 the error propagates; before it, the remaining views had no columns.

**Fix.** `ViewColumns.analyzeView`, which all such loops call, releases what its analysis has charged. Views whose templates
together exceed the template cache are analyzed again by each catalog query: about 9 s in this case, on a busy machine.

**Test.** `ViewAnalysisFailureTest.releasesTheMemoryOfEachAnalysis`.
