# KA1: an EXCHANGE that is reversed during a query (partly fixed)

**Found by** a review of the snapshot protocol.

**Symptom.** A statement read a SummingMergeTree without all its columns, and lost a row whose selected sums were zero.

**Cause.** The definition is verified after the statement, when the original table is back.

**Fix.** None. These attempts were run on 26.7:

- Noticing the exchange afterwards. After two exchanges, all system tables that name the table were as before ([the experiment](KA3-filled-and-dropped.md)), except for a part's `refcount`, which any reader changes.
- Checking inside the statement. `FROM t UUID` is ignored, and no virtual column identifies a table. Each subquery resolves the name anew: with an exchange during a `sleep`, two subqueries of one statement read different tables.
  So a subquery on `system.tables` or an `EXPLAIN` only narrows the interval ([its cost](../clickhouse-snapshot-cuts.md#closing-the-undetected-changes)).
- Reading the other columns only under FINAL. Neither `indexHint(ignore(*))` nor an unused `ignore(*)` in a subquery keeps the row.
- Reading all columns of every table. That keeps the row, but on 10 million rows of 11 integers, on one thread of a loaded machine, a sum took 707 ms instead of 57, and a count 715 ms instead of 4.
  Every query would pay that, and a read-only user would still read a `ReplacingMergeTree` without FINAL.

**Cost.** None.

**Test.** `ClickHouseRaceTest.noticesAnExchangeThatIsReversed`, which is expected to fail.

## Verdict

The text above describes 38670cd3. [Since then](../clickhouse-proofs.md): fixed for a table of the same database whose engine needs FINAL, by the server's counters or a column that it lacks. Open for other tables.

**Test.** `ClickHouseRaceTest.noticesAnExchangeThatIsReversed` and `failsOnAnExchangedTableThatLacksAColumn`. `noticesAReversedExchangeWithATableOfTheSameEngine` is an expected failure.

## Tables of the same engine

A pinned statement now compares the table's UUID in `system.tables` with that of its pin, if the discovery saw another table with the same columns in its database. A mismatch repeats the statement or the query.
This covers a staging table that is exchanged and exchanged back during a long query.

**Cost.** A scalar subquery in each pinned statement on such a table. [An earlier measurement](../clickhouse-snapshot-cuts.md#closing-the-undetected-changes) of one gave 8.9 instead of 5.2 ms for a look-up.

**Open** for a table that is newer, invisible or elsewhere, without `SELECT` on `system.parts`, and for an `EXCHANGE` between the subquery and the resolution of the scan's name.
Equal counters around every pinned statement would be exact. That was rejected again, unbuilt: any client's `DESCRIBE` raises them, so a join that is longer than the pauses between those would always get 40001.

**Test.** `noticesAReversedExchangeWithATableOfTheSameEngine` passes. `noticesAReversedExchangeWithATableThatIsNewerThanTheDiscovery` is an expected failure.
