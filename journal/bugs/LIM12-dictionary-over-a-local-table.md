# LIM12: a ClickHouse dictionary is read outside the query's snapshot

**Found by.** Independent testing of the documented caveats.

**Symptom.** With a `DIRECT` dictionary over a table of the same server, 22 of 582 answers had an invoice without its earlier order.

**Cause.** Every dictionary counts as an external table, which is read in a state of its own.

**Fix.** A dictionary whose source is the configured server has sources of its own, also where a view calls it by name.

- One in memory changes only by a reload, which `system.dictionaries` shows. That time has whole seconds, so within the second of a reload the token also has the server's statement counter.
- A `DIRECT` or `CACHE` one is read once, and its tables must be unchanged, unless a scan of the dictionary is the moment of the snapshot. A function queries the table once per block, so it cannot be that moment.
- What the user cannot observe keeps a snapshot of its own ([PUB855](PUB855-dictionaries-without-a-grant.md)).

Treating all dictionaries as invisible changes had [failed earlier](KA7-external-relations.md): views with `dictGet` got 40001 beside inserts into their other table.

**Cost.** Such a query needs a cut and the counters' grants, which adds a few short statements; not measured. A reload, or a change of a `DIRECT` or `CACHE` dictionary's table, can cause a retry.
A dictionary whose definition, reloads or tables the user cannot see, whose `HOST` is another name of the server, or that only a default expression reads, still has a snapshot of its own.

**Test.** `ClickHouseDictionaryTest` and `ClickHouseRaceTest.readsADictionaryOverALocalTableInTheSnapshotOfTheQuery`. `rejectsALaterStateOfAnUntrackedDictionary` is an expected failure.
