# CORE18: the upgrade broke created views over inferred names of over 63 bytes

**Found by** independent testing of a rolling upgrade from 98c91eca. The fix of DOC10 caused it.

**Symptom.** A `SELECT *` view of such a MongoDB collection, and its dependents, failed with 42703.

**Cause.** The view had stored the full name, and the catalog truncates it.

**Fix.** A stored name is [mapped to the current one](CORE19-views-over-similar-long-names.md). The cost was not measured.

**Test.** `StoredViewTest`.
