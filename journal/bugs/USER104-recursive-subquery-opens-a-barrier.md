# USER104: an error revealed a row that a recursive subquery hid

**Found by** independent testing of views and grants. 98c91eca has it too.

**Symptom.** A view with a division below a correlated recursive `EXISTS` failed only if the reader's comparison matched a hidden row.

**Cause.** Such a subquery becomes an `Apply`, which `ViewBarriers` did not count among the operators that hide rows.

**Fix.** It counts like a join. Cost: such a view is read whole; not measured.

**Test.** `HiddenValuesTest.revealsNoRowThatARecursiveSubqueryHides`.
