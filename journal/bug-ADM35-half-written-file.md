# ADM35: a half-written file can be applied

**Found by.** A lead from independent testing of the operator's tools.

**Symptom.** A writer that overwrites the users file or the configuration in place, and pauses for half a second, has
its prefix applied if that is valid YAML. The prefix can lack an `exclude`, or end in `sales` instead of `sales.orders`.

**Cause.** Nothing in a file marks its end, and Java cannot tell whether another process has it open for writing.

**Fix.** None. Requiring a final line break or a longer pause would refuse complete files, or delay them beyond
the promised 2 s. The manual tells operators to rename a complete file, as the commands do.

**Test.** `ReloadTest.ignoresAFileThatIsStillBeingWritten`, an expected failure.
