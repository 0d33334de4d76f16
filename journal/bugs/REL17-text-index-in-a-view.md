# REL17: a view that searched a text index lost rows

**Found by** independent testing of the ClickHouse fixes.

**Symptom.** `hasAllTokens` in a view returned one row of three, if the index had a preprocessor or another tokenizer.

**Cause.** The fix of PUB9 set `use_skip_indexes = 0`, also inside views. Text searches then ignore the index's tokenizer and preprocessor. The other two index settings change no result.

**Fix.** A scan restores the profile's value if a view or a listed row policy below it has a text search, or if a dependency is unknown. A `LIMIT` keeps Shunter's conditions from the indexes.
A search directly in a row policy never uses the index in ClickHouse 26.7; one in its subquery does.
So an unlisted policy with a subquery counts as a search. Token queries that read a relation's rows restore the setting too, since their parts and versions restrict its scans.

**Cost.** Shunter's conditions prune nothing in these relations, and shards do not evaluate them. Not measured.

**Test.** `ClickHouseDerivedRelationTest.searchesWithTheTokenizerAndPreprocessorOfATextIndex`, `readsTheHighestVersionOfAViewThatSearchesATextIndex` and `appliesARowPolicyThatSearchesATextIndex`.
