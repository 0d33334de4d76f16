# KA3: two tables that are filled and emptied in turn (open)

**Found by** a review of the snapshot protocol.

**Symptom.** A query saw no row, although one of two tables had one at every moment.

**Cause.** Two equal readings prove a common moment only if no token recurs, and an emptied table has its former token.

**Fix.** None. ClickHouse shows no counter of a table's inserts, and inactive parts vanish with their partition. The server's counter of statements needs a grant
that is optional, and any DDL in any database would then delay every query.

**Cost.** None.

**Test.** `ClickHouseRaceTest.noticesTablesThatAreFilledAndEmptiedInTurn`, which is expected to fail.
