# QRY1401: a mistyped value was reported as a missing grant on a view

**Found by.** A developer, while reproducing [QRY1170](QRY1170-quadratic-late-read.md).

**Symptom.** An administrator's join of a MongoDB collection, with one mistyped value and 18 MB of keys, got 42501, "permission denied for a view". It read no view.

**Cause.** After HV004, the query runs again like a view. That run could not send its keys, and so ended with the refusal that protects a view's hidden rows.

**Fix.** For a reader without hidden rows, that refusal is replaced by the first run's HV004. It costs nothing.

**Test.** `MongoLongKeyTest.reportsTheMismatchOfAJoinedRow`.
