# USER130: a reader's rejected parameter removes a view's filter from the backend (fixed)

**Found by** 1,081 random queries of a reader on two copies of 23 open views, whose tables differed only in their hidden rows.

**Symptom.** A hidden ClickHouse row had a String that is no UTF-8. `amount < 1e90`, `amount = 'NaN'` or a timestamp BC made an open view fail with HV004.
In a view that joined that table to a PostgreSQL table, the error occurred only if a hidden PostgreSQL row passed the reader's other filters, so it revealed any of its values.

**Cause.** The proof assumes that the backend evaluates the view's filter. After a rejection, the query fell back to bare scans, and decoded the hidden rows.

**Options.**

| Option | Result |
|---|---|
| Refuse a reader's query after a rejection, or run it again with closed views | Not built. Whether the rejected statement is sent at all can depend on a hidden row, so a refusal would leak even without an undecodable value |
| Exclude only the conjuncts of the rejected parameter | Not built. Other rejections name no parameter |
| Keep the conjuncts that the proof relies on | Chosen |

**Fix.** `ViewFilters` holds those conjuncts and the keys of late reads. The pushdown level `VIEW_FILTERS` pushes only them, and they have precedence when a conjunction is too large.
A temporary view has no barrier any more: only its owner reads it, and its conditions would otherwise count as a view's. [USER133](USER133-rejected-filter-of-a-view.md) covers a rejection of those conjuncts.

**Test.** `HiddenEngineValuesTest.keepsTheViewsFiltersAfterARejectedParameter`.
