# REL1061: a retry in the second of a dictionary's reload

**Found by.** A full test run, in which `ClickHouseDictionaryTest.acceptsInsertsThatDoNotChangeTheDictionary` failed.

**Cause.** ClickHouse reports the time of a reload in whole seconds. Until that second ends, the dictionary's token includes a counter of statements, so the token then changes without a reload.
A query that spans that instant runs again if another of its tables has changed too. With such a span, 6 of 6 sessions had a conflict; none of 6 that began after it had one.

**Fix.** None in the product: the answer is right, and nothing shows whether a second reload has occurred. The test starts after that second, with the same assertions.
Some queries now wait for the end of that second ([REL1210](REL1210-two-reloads-in-one-second.md)).
