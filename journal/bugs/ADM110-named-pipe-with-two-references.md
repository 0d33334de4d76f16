# ADM110: a named pipe with two references blocked the start

**Found by** independent testing of the configuration. 98c91eca has it too.

**Symptom.** Two values had the same `${file:PIPE}`, which was written once. The planner never became ready.

**Cause.** `ScalarParser` read the file for each reference.

**Fix.** It reads each secret once per loaded file. No cost.

**Test.** `ReloadTest.readsASecretInANamedPipeOnce`.
