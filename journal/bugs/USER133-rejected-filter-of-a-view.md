# USER133: a backend rejects an open view's own filter (open)

**Found by** testing the fix of [USER130](USER130-rejected-parameter-drops-a-views-filter.md).

**Symptom.** The query decodes hidden rows, and fails with HV004 if one has an undecodable value. As in USER130, the reader's filters can then decide whether that row is reached.
A reader can cause the rejection through a setting that a view compares, or with a view of their own if they have a `create` grant.
A literal in the view that the connector cannot translate, such as `amount > 1e90` in ClickHouse, has the same effect.

**Cause.** The last fallback is a bare scan of all tables of the backend, although the proof assumed that the filter runs there. A refusal instead would leak more; see USER130.
A fix needs connectors that accept every value in a comparison, or a proof that trusts only filters that no value can make a backend reject.

**Test.** `HiddenEngineValuesTest.decodesNoHiddenValueAfterTheViewsOwnFilterIsRejected` is expected to fail.
