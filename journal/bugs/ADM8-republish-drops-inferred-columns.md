# ADM8: `republish` removed inferred columns and narrowed their types

**Found by** independent testing of the operator's tools.

**Symptom.** After `cluster republish 0` and a restart, a rare column was gone, and `price / 2` was 3 instead of 3.5.

**Cause.** The facts of inferred schemas are part of the model, which `RestoreModel` replaces whole.

**Fix.** The leader merges the current facts into the saved model before it stages it, so the entries mean the same to every release.
It pauses its training and commits an empty entry first; otherwise facts that arrive during the upload would be lost.

**Cost.** Nothing is trained during the upload, and `republish` does not reset inferred schemas.

**Test.** `RepublishTest.keepsTheFactsOfInferredSchemas`.
