# USER1: a temporary view removed the barrier of another view

**Found by.** Independent testing of clients, views and access control.

**Symptom.** A user joined a granted view with a temporary view that had a failing filter or `set_config`. One
query returned a hidden salary.

**Cause.** `ViewBarriers.removeUnneededBarriers` removed all barriers if nothing above them could fail. It
stopped at every barrier, so it never saw the expressions inside the user's own view. Barriers also depended
only on the reader's grants, so a view's owner could have an administrator's query evaluate expressions on
hidden rows.

**Fix.** The removal is deleted. A query has barriers if its reader, or the owner of any of its views, lacks a
grant on one of its tables. Cost: joins are not reordered across such a view; not measured.

**Test.** `NormalFormTest.pushesOnlyLeakproofFiltersIntoAView`,
`HiddenRowsTest.hidesRowsFromTheOwnerOfAViewThatAnAdministratorReads`.
