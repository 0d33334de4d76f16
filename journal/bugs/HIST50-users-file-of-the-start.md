# HIST50: a starting planner served with the files of its start

**Found by** independent testing of five planners under load and faults.

**Symptom.** A user who was removed during a planner's warm-up signed in 10 s later, in the first 0.8 s after the SQL port opened.

**Cause.** The files were watched only after that port was bound, and a change is loaded after a quiet period of 0.5 s.

**Fix.** The users file is watched before the console's port is bound, and the configuration before the SQL port is. Each watcher first loads what has changed.

**Cost.** A start during which a file changes takes 0.5 s longer, plus the reload.

**Test.** `BackendReloadTest.appliesFilesThatChangedDuringTheStartBeforeItListens`.
