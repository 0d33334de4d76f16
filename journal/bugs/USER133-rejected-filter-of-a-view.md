# USER133: a backend rejects an open view's own filter (partly fixed)

**Found by** testing the fix of [USER130](USER130-rejected-parameter-drops-a-views-filter.md).

**Symptom.** The query decodes hidden rows, and fails with HV004 if one has an undecodable value. As in USER130, the reader's filters can then decide whether that row is reached.
A reader can cause the rejection through a setting that a view compares, or with a view of their own if they have a `create` grant.
A literal in the view that the connector cannot translate, such as `amount > 1e90` in ClickHouse, has the same effect.

**Cause.** The last fallback is a bare scan of all tables of the backend, although the proof assumed that the filter runs there. A refusal instead would leak more; see USER130.
A reader could also cause it in PostgreSQL, with a time zone for which the backend has other rules, such as `Europe/Riga`.

**Options.**

| Option | Result |
|---|---|
| Connectors accept every value | Not built. ClickHouse limits a statement's size |
| Trust only filters that no value can make a backend reject | Not built. Any computed number, date or text can be out of ClickHouse's range or too long, so it would close or refuse ordinary views |
| Ask the connectors before the first row, with the execution's values | Chosen. No row can affect the answer |

**Fix.** `ViewFilterCheck` translates the view's filters, without I/O. If one is rejected, the query is proved again under `Laziness.UNFILTERED_VALUES`, which trusts only the keys of late reads.
A view that only outputs its undecodable columns then gives the exact answer. Any other is closed, or refused if it reads a setting.
The rejections that only a server can make are avoided beforehand:

- `LocalTimeBound` compares local times without a cast, so no view's filter needs PostgreSQL's time zone rules.
- The proof trusts no filter of more than 1,000 nodes or 32 levels, nor any filter of a ClickHouse user without pushdown.

**Limits.** One rejected filter affects all views of the query. So a reader can close an open view, and learn what any closed view reveals: that some hidden row fails.
That is LIM25, which a review of this paragraph found. Two ways to it were tried, and neither revealed a row. A setting that makes the view's own filter fail gives 42501 before any row is read.
The rejected filter of another view leaves this view's filter in the backend (`HiddenEngineValuesTest.decodesNoHiddenValueBesideTheRejectedFilterOfAnotherView`). That is no proof that no way exists.
A backend that rejects a small statement for lack of memory, or under parser limits far below its defaults, still causes a bare scan.
After a row's error in such a run, `Attempt` reports the rejected filter, and the query is proved again under `UNFILTERED_VALUES`. Formerly the second run relied on the same filter, and failed too.
The bug stays open for a view whose rejected filter itself must read the undecodable value to hide its row.

**Failed attempt (USER133, LIM25).** Proving every view under `Laziness.UNFILTERED_VALUES` removes the bare scan's failure from open views, by closing each view whose filter reads a timestamp or `jsonb` in PostgreSQL, or text in ClickHouse.
It was built and undone. 11 cases of `HiddenValuesTest` and `HiddenEngineValuesTest` failed: 8 got 42501 instead of their rows, since a closed view that reads a setting is refused; one got a hidden row's 22008 instead of its rows; and two views were no longer open.
So readers would lose ordinary views of one tenant on every query, and the other views would fail on an undecodable hidden value always instead of only after a rejection. Late reads would still rely on a pushed key.
An exact fix without that cost needs scans that defer a value's decoding error until a visible row uses it.

**Cost.** A reader's query translates each such filter once more, or twice for ClickHouse. It sends no additional statement. The latency was not measured.

**Tests.** `RejectedViewFilterTest`, `HiddenEngineValuesTest.decodesNoHiddenValueAfterTheViewsOwnFilterIsRejected` and `closesAViewWhoseRejectedFilterReadsAnUndecodableValue`,
`HiddenValuesTest.keepsTheViewsFilterInATimeZoneWithOtherRules`, and `ClickHouseDatabaseTest.reportsTheFiltersThatAProfileRejects`.
`HiddenValuesTest.decodesNoHiddenValueAfterTheServerRejectsTheViewsFilter` covers a second condition that hides the row. `RejectedViewFilterTest.decodesNoHiddenOperandOfTheRejectedFilter` is an expected failure.
