# ADM101: a secret in a named pipe blocks the start (open)

**Found by** independent testing of reloads.

**Symptom.** In one run, a planner was not ready after 60 s.

**Cause**, from reading the code. Probably the second load of the configuration that the fix of ADM97 adds.

No fix was attempted, and no test shows it.
