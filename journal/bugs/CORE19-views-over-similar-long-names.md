# CORE19 = ADM44: views with long inferred names still failed, or could not be replaced, after the upgrade

**Found by** independent testing of the upgrade from 98c91eca, twice.

**Symptom.** A view of two MongoDB paths that share their first 63 bytes failed with 42703. `CREATE OR REPLACE` of any view with a
long name got 42P16.

**Cause.** The fix of CORE18 knew only the plain truncation, and only when a view is read.

**Fix.** `LongColumnNames` pairs stored and current names of one prefix by their order, for reads and for replacements. Repeating
the assignment of suffixes was rejected, because a later field can change it and would swap columns silently. If the table has gained a
column with that prefix, the view fails with 42703. The cost was not measured.

**Test.** `StoredViewTest`, `LongColumnViewTest`.
