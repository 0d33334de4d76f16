# KA1: an EXCHANGE that is reversed during a query (open)

**Found by** a review of the snapshot protocol.

**Symptom.** A statement read a SummingMergeTree without all its columns, and lost a row whose selected sums were zero.

**Cause.** The definition is verified after the statement, when the original table is back.

**Fix.** None. `FROM t UUID` is ignored, and no virtual column identifies a table. A subquery on `system.tables` only narrows the interval, and cost 70% of a look-up
([measurements](clickhouse-snapshot-cuts.md#closing-the-undetected-changes)). Reading all columns of every table would close it.

**Cost.** None.

**Test.** `ClickHouseRaceTest.noticesAnExchangeThatIsReversed`, which is expected to fail.
