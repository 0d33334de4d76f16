# LIM12: a ClickHouse dictionary is read outside the query's snapshot

**Found by.** Independent testing of the documented caveats.

**Symptom.** With a `DIRECT` dictionary over a table of the same server, 22 of 582 answers had an invoice without its earlier order.

**Cause.** Every dictionary counts as an external table, which is read in a state of its own.

**Fix.** A dictionary whose source is the configured server has sources of its own, also where a view calls it by name.

- One in memory changes only by a reload, which `system.dictionaries` shows. That time has whole seconds, so within the second of a reload the token also has the server's statement counter.
- Any other is read once, and its table must be unchanged, unless a scan of the dictionary is the moment of the snapshot. A function queries the table once per block, so it cannot be that moment.
- With a `QUERY` or `WHERE`, the tables are unknown, and the changes count as invisible.

Treating all dictionaries as invisible changes had [failed earlier](KA7-external-relations.md): views with `dictGet` got 40001 beside inserts into their other table.

**Cost.** Such a query needs a cut and the counters' grants, which adds a few short statements; not measured. A reload, or without the new grant a change of the dictionary's table, can cause a retry.
A dictionary whose definition the user cannot see, whose `HOST` is another name of the server, or that only a default expression reads, still has a snapshot of its own.

**Test.** `ClickHouseDictionaryTest` and `ClickHouseRaceTest.readsADictionaryOverALocalTableInTheSnapshotOfTheQuery`.
