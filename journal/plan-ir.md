# One IR for logical plans, fragments and physical plans

Superseded by [rejected-fragments](rejected-fragments.md) as to the steps after a rejection.

**Problem.** Six techniques (pushdown, hash join, bind join, semi-join reduction, data movement,
partial aggregation) must combine freely, over six connectors, without each connector knowing each
technique.

**Options.**

1. A physical operator per technique (`BindJoin`, `ShippedJoin`, ...), and an SPI method for each.
   Rejected on paper: a star join that takes keys from two dimensions and also aggregates partially
   would need a new operator, and so would keys sent into a subquery.
2. Capability flags per connector (`supportsJoin`, ...). Rejected: exactness depends on the types and
   functions inside an operator, so the flags would repeat the translator's logic, and drift from it.
3. One tree. A fragment is an ordinary plan. Bind keys are an array parameter that a filter tests
   with `= ANY`, which a connector needs for IN lists anyway. A sent table is one more leaf. A
   connector answers "can you?" by translating.

**Choice.** Option 3. The cost is that probing means translating, so the search translates a
statement only when it pursues that state. The escape for values that only turn out to be
untranslatable at run time (a date outside ClickHouse's range) is `PushdownRejectedException`: the
query runs again with only filters pushed, and then with bare scans.

**What it gave.** The first query through the assembled parser, planner, executor and connectors
sent a table and aggregated in the backend, and the first complete load run checked 15,356 answers
with no mismatch. The random-plan fuzzer then found a wrong answer in the planner: a partial
aggregate without keys returns a row for an empty input, which `count(DISTINCT 0)` above it counted.
