# CORE18: the upgrade broke created views over inferred names of over 63 bytes

**Found by** independent testing of a rolling upgrade from 98c91eca. The fix of DOC10 caused it.

**Symptom.** A `SELECT *` view of such a MongoDB collection, and its dependents, failed with 42703.

**Cause.** The view had stored the full name, and the catalog truncates it.

**Fix.** A stored name is also found by its truncation, unless two stored names share that. Such a view still fails, and `CREATE OR REPLACE`
of any of these views gets 42P16; drop it and create it again. The cost was not measured.

**Test.** `StoredViewTest`.
