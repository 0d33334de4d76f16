# USER309: a suspended `FETCH` gets XX000 after its cursor is closed

**Found by.** Independent testing of accounts and clients.

**Symptom.** After an Execute of `FETCH ALL` with a row limit and a `CLOSE`, the next Execute returned 4,093 of 19,997 rows and an `IndexOutOfBoundsException`.

**Cause.** `Cursor.RowRange` read a closed source.

**Fix.** A cursor counts its open ranges. Its result and its memory reservation are freed with the last one, so a closed cursor cannot hold memory that nobody is charged for.

**Test.** `TransactionStateTest.keepsTheRowsOfASuspendedFetchAfterItsCursorIsClosed`.
