# LIM38: tests were changed to avoid or to assert a limit

**Found by.** A review of the tests that had been changed.

| Change | State |
|---|---|
| `PromisesTest` disabled copies | Its shared cluster and its test of a first run use them. Only `planChangesWhenABackendsJoinsTurnSlow` does not: it needs a join that runs in the backend, which a copy would replace |
| [KA16](KA16-fraction-before-snapshot.md)'s expected failure became an assertion of that result | `Neo4jSnapshotTest` had both, with the same steps and opposite assertions. Only the expected failure remains; it also fails if the result changes |
| ClickHouse's test users got more grants | `ClickHouseConflictTest` has the user without them as an expected failure ([LIM6](LIM6-clickhouse-joins-need-counters.md)) |
| Two cases of `ViewLookupTest` lost their time zone | They are expected failures there |
| The lake's `SnapshotTest` waits 20 ms | [Not eased](../verdict-review.md#lake) |
