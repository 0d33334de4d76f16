# ADM101: a secret in a named pipe blocked the start

**Found by** independent testing of reloads. The fix of [ADM97](ADM97-configuration-replaced-during-its-first-load.md) caused it; 98c91eca starts.

**Symptom.** A planner never became ready if a `${file:...}` secret was a named pipe that was written once.

**Cause.** The watcher recorded its files' states before the first load, when it knew no secret file. Each secret file then counted as changed,
and the second load waited for another writer. Secrets of the users file had the same bug.

**Fix.** The load adds each file to the watcher just before it reads that file, so a start loads once and still detects every later change.
The state of a pipe excludes its times, which its writer changes during the read. A reload reads the pipe again, as in 98c91eca.

**Cost.** None.

**Test.** `ReloadTest.readsASecretInANamedPipeOnce`, for both files.
