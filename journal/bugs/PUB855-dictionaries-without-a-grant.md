# PUB855: a query of two ClickHouse dictionaries always got 40001

**Found by** independent testing of the fix of [LIM12](LIM12-dictionary-over-a-local-table.md), which caused it. No release had it.

**Symptom.** With the grants that c60665fa documented, a view of two dictionaries failed on an idle server, and the error named grants that the user had.
A slow view of a dictionary that never reloads failed beside inserts into its table.

**Cause.** Without `system.dictionaries`, the dictionary's table stood in for its reloads. A hidden table, a `QUERY` and a `WHERE` counted as invisible changes, of which a query may read only one.

**Fix.** The tables of a `QUERY` or `WHERE` are parsed and tracked. The rest of that part is undone: a dictionary whose reloads or tables the user cannot observe has a snapshot of its own, as in c60665fa.
A lasting failure of right answers is worse than a state that can be later than the query's. `check-config` names the grant, and the hint of 40001 names `external_tables`.

Two exact replacements for the grant were rejected, unbuilt. A digest of the rows reads the whole dictionary twice per query. The statement counter misses periodic reloads.

**Cost.** LIM12 stays open for those dictionaries.

**Test.** `ClickHouseDictionaryTest.readsTwoDictionariesBesideInsertsIntoAnotherTable` and `acceptsInsertsThatDoNotChangeTheDictionary`.
