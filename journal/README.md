# Journal

Each entry records one decision: the problem, the options, the measurements and the wrong guesses. It describes the
code of its time; [docs/](../docs) describes the present. Sections titled "... at commit X" give the exact rules and constants of that commit.
A partly superseded entry says which claims no longer hold.

## SQL and answers

- [parser-and-binder](parser-and-binder.md): Why Shunter has its own parser and binder.
- [template-cache](template-cache.md): Sharing one plan between queries that differ in literals.
- [normal-form](normal-form.md): The rewrites before the search, and expressions that can fail.
- [decorrelation](decorrelation.md): Turning correlated subqueries into joins. *Partly superseded.*
- [lazy-templates](lazy-templates.md): Avoiding errors on values that no row needs.
- [planning-limits](planning-limits.md): Bounding the time and memory of planning.
- [expression-evaluation](expression-evaluation.md): One evaluator for single rows and large batches. *Partly superseded.*
- [regular-expressions](regular-expressions.md): An engine with PostgreSQL's match preference.
- [numeric-nan](numeric-nan.md): Representing NaN and the infinities of `numeric`.
- [backend-types](backend-types.md): Enums, `citext`, opaque types and Unicode case. *Partly superseded.*
- [collations](collations.md): Columns with their own collation.
- [range-types](range-types.md): Ranges as canonical text.
- [date-input](date-input.md): Date and time input in two passes.
- [emulated-catalogs](emulated-catalogs.md): Comparing every catalog row with PostgreSQL's, and what the added rows cost.
- [view-barrier-proofs](view-barrier-proofs.md): Lists of what cannot fail, and what closed views cost.

## Placement and learning

- [plan-ir](plan-ir.md): One tree for logical plans, fragments and physical plans. *Partly superseded.*
- [search](search.md): The state space, and best-first search against UCT. *Partly superseded.*
- [plan-space](plan-space.md): Plans for disjunctions, ranges and nearest rows.
- [formulations](formulations.md): Finding plans that the search lacks.
- [expression-costs](expression-costs.md): The prices of expressions.
- [rejected-fragments](rejected-fragments.md): Pushing less after a backend rejects a statement. *Partly superseded.*
- [cardinality-model](cardinality-model.md): Row counts as products of learned factors. *Partly superseded.*
- [cost-model](cost-model.md): Learning each backend's unit costs. *Partly superseded.*
- [bounded-probes](bounded-probes.md): Measuring a table at a cost that does not grow with it.
- [first-runs](first-runs.md): Bounding the time of a query that has never run.
- [objective](objective.md): Prices for backend work, and why `bind` beat `learned`.
- [large-placements](large-placements.md): First runs at scale 10 and on 400 million rows.
- [drift](drift.md): Test cases for data growth and slower backends. *Partly superseded.*
- [model-robustness](model-robustness.md): Extreme values, clock jumps and the model's format 3.
- [rewrites](rewrites.md): Equivalent forms that the search costs, and ranges from calendar functions.
- [range-joins](range-joins.md): Ranges in bind joins.
- [batch-loops](batch-loops.md): A limit drives a loop of bind joins.
- [first-run-rows](first-run-rows.md): Loops across aggregates, and subqueries as parameters.

## Changing plans

- [timeout-and-fallback](timeout-and-fallback.md): Why one plan runs at a time, and how the 3x bound is checked.
- [promotion-by-pairs](promotion-by-pairs.md): Why a timeout no longer changes a plan, and why fallbacks beat rescues under a permit.
- [one-race](one-race.md): Racing one challenger against the best-known plan. **Superseded** by [timeout-and-fallback](timeout-and-fallback.md).
- [promotion](promotion.md): The sequential test that replaces a plan. *Partly superseded.*
- [slowdown-causes](slowdown-causes.md): Why the 3x bound failed under overload.
- [exploration-losses](exploration-losses.md): False drift, and ending exploration by its losses.
- [plan-changes](plan-changes.md): Shadow runs and the first guard. **Superseded** by [one-race](one-race.md).
- [guard](guard.md): The second guard, with trials and fallbacks. **Superseded** by [one-race](one-race.md).
- [exploration-spend](exploration-spend.md): Why experiments did not end. **Superseded** by [promotion](promotion.md).

## Execution and load

- [executor](executor.md): Push pipelines in which no sink waits.
- [parallel-operators](parallel-operators.md): Sorts, windows, hash tables and recursion beside PostgreSQL.
- [parallel-ranges](parallel-ranges.md): Reading one table over several connections.
- [spilling](spilling.md): Memory accounting and spilling to disk. *Partly superseded.*
- [isolation](isolation.md): Metering CPU, cancellation and memory per thread.
- [statement-merging](statement-merging.md): Sharing a statement between concurrent queries. *Partly superseded.*
- [segments](segments.md): One store of copies, behind shared barriers. *Partly superseded* by [table-versions](table-versions.md).
- [table-versions](table-versions.md): Immutable versions, a publisher and its replicas; why a busy backend lost its copies.
- [shared-publisher](shared-publisher.md): One publisher per backend: its election, streams and failover.
- [copy-files](copy-files.md): Copies in mapped files, their indexes and their faults.
- [file-transfers](file-transfers.md): Pulling files between planners, warm restarts, and files that exceed the page cache.
- [copy-selection](copy-selection.md): Which rows a small budget holds.
- [standbys](standbys.md): States between planners, adoption without a reload, and bulk changes.
- [shared-budget](shared-budget.md): One budget for several publishers.
- [ranged-loads](ranged-loads.md): Loading a large table as ranges.
- [admission-queue](admission-queue.md): One queue of whole queries, limited by measured waits, and when it refuses.
- [idle-capacity](idle-capacity.md): The queues of backends and the CPU, which keep no work waiting beside idle cores.
- [size-queue](size-queue.md): One queue rule by size. **Superseded** by those two.
- [table-copies](table-copies.md): Validated copies of small tables. **Superseded** by [segments](segments.md).
- [site-queue](site-queue.md): One queue per backend for fairness and overload. **Superseded** by [size-queue](size-queue.md).
- [shedding](shedding.md): When to refuse queries, measured on real engines; acknowledged leases and role shares. *Partly superseded* by [KC9](bugs/KC9-closed-loop-is-refused.md) and [KC10](bugs/KC10-overload-ends-in-timeouts.md).
- [backend-health](backend-health.md): Telling a frozen backend from a busy one. *Partly superseded.*
- [connection-slots](connection-slots.md): Connection slots; its argument against deadlock still holds. **Superseded** by [site-queue](site-queue.md).
- [admission](admission.md): Load shedding and the bulk throttle; its pause measurements still hold. **Superseded** by [site-queue](site-queue.md).

## The planner process

- [catalog-commit-latency](catalog-commit-latency.md): Why a commit took 250 ms.
- [catalog-per-table](catalog-per-table.md): Listing names, reading each definition on its first use, and polling from one planner.
- [wire-protocol](wire-protocol.md): The server side of PostgreSQL's protocol. *Partly superseded.*
- [system-catalogs](system-catalogs.md): Serving `pg_catalog` to real clients.
- [client-memory](client-memory.md): Sharing memory and connections between users.
- [access-in-sql](access-in-sql.md): Users, roles and grants in SQL, `SET ROLE`, and team limits.
- [access-control](access-control.md): Users, grants and the configuration files. *Partly superseded.*
- [created-views](created-views.md): Storing `CREATE VIEW` in the Raft log, and what a view fixes.
- [known-issue-review](known-issue-review.md): Which known wrong answers and leaks were fixed, and why the others stay.
- [native-queries](native-queries.md): Queries in a backend's own language, and why they cannot write.
- [created-tables](created-tables.md): Temporary and saved tables.
- [saved-table-races](saved-table-races.md): Races around saved tables, and copies of a cluster.
- [view-barriers](view-barriers.md): Keeping a view's hidden rows out of errors.
- [configuration-reload](configuration-reload.md): Rejecting a reload that would break a backend.
- [query-history](query-history.md): One view of all planners' queries.
- [planner-cpu](planner-cpu.md): CPU per query, and the JVM's options. *Partly superseded.*
- [local-plans](local-plans.md): Running a covered query without a search, and how it learns.
- [query-state-machine](query-state-machine.md): One loop, deadline and admission per statement, and the read index beside the majority round.
- [elapsed-time](elapsed-time.md): Counting a query's time from the first byte of its request.
- [waits-per-query](waits-per-query.md): What a query waits for, and the cost of thread wake-ups.
- [resident-memory](resident-memory.md): A heap that follows its live data.
- [cold-start](cold-start.md): The first seconds of a new planner.

## Cluster

- [cluster-spill](cluster-spill.md): Untrained observations beyond memory.
- [cluster-replication](cluster-replication.md): Observations in leaderless streams instead of the Raft log. *Partly superseded.*
- [cluster-group-commit](cluster-group-commit.md): The CPU cost of a commit. *Partly superseded.*
- [cluster-overlapping-rounds](cluster-overlapping-rounds.md): Starting a round of observations before the previous one has ended.
- [cluster-bare-majority](cluster-bare-majority.md): Sending a commit to a bare majority first.
- [cluster-slow-minority](cluster-slow-minority.md): Keeping slow members from delaying the others.
- [cluster-permits](cluster-permits.md): A budget that holds through changes of leader. *Partly superseded.*
- [cluster-restart-rule](cluster-restart-rule.md): When a restarted node may take part again, and why that is safe.
- [cluster-simulation](cluster-simulation.md): The deterministic simulation, and what it missed. *Partly superseded.*
- [cluster-scaling](cluster-scaling.md): Runs with up to 48 planners.
- [cluster-recovery](cluster-recovery.md): The first restart rule, which could lose observations. **Superseded** by [cluster-restart-rule](cluster-restart-rule.md).
- [replicated-accounts](replicated-accounts.md): Accounts, roles and grants in the Raft log.
- [cluster-ids](cluster-ids.md): A forced recovery creates a new cluster.
- [cluster-relay](cluster-relay.md): Training while links have failed.

## Connectors

- [change-feeds](change-feeds.md): How MongoDB's and PostgreSQL's streams are proved complete.
- [neo4j-plugin](neo4j-plugin.md): Exact reads of Neo4j through an undo log.
- [part-rewrites](part-rewrites.md): Following ClickHouse's mutations and merges without reading whole parts.
- [part-barriers](part-barriers.md): Barriers and loads for ClickHouse's parts and the lake's files.
- [sql-generation](sql-generation.md): Generating exact SQL for three engines. *Partly superseded.*
- [backend-statements](backend-statements.md): Generated statements against hand-written ones. *Partly superseded.*
- [postgresql-transport](postgresql-transport.md): Why the PostgreSQL connector has its own client.
- [postgresql-definitions](postgresql-definitions.md): Verifying table definitions in each statement, and poolers.
- [clickhouse-statements](clickhouse-statements.md): The cheapest statements, and zone maps. *Partly superseded.*
- [clickhouse-semantics](clickhouse-semantics.md): Settings, table engines, types and time zones.
- [clickhouse-expressions](clickhouse-expressions.md): Division, percentiles and windows in ClickHouse.
- [hidden-indexes](hidden-indexes.md): Conversions that keep a backend from using an index.
- [mysql-connector](mysql-connector.md): MySQL and MariaDB on a JDBC base, with exact answers and their indexes.
- [drop-monitor](drop-monitor.md): One detector of dropped connections for all connectors.
- [clickhouse-snapshot-cuts](clickhouse-snapshot-cuts.md): Snapshots from lists of parts.
- [clickhouse-copies](clickhouse-copies.md): Validated copies of the most read key ranges.
- [clickhouse-snapshots](clickhouse-snapshots.md): Snapshots from change tokens. **Superseded** by [clickhouse-snapshot-cuts](clickhouse-snapshot-cuts.md).
- [mongodb-connector](mongodb-connector.md): Exact SQL semantics in MongoDB's two languages. *Partly superseded.*
- [mongodb-snapshots](mongodb-snapshots.md): Detecting writes on a standalone server.
- [neo4j-connector](neo4j-connector.md): The Bolt client and exact Cypher. *Partly superseded.*
- [neo4j-snapshots](neo4j-snapshots.md): Reading one state of a graph that is written. *Partly superseded.*
- [neo4j-compilation](neo4j-compilation.md): Why Neo4j compiles more under a backlog.
- [neo4j-repeat-queue](neo4j-repeat-queue.md): Repeats of graph reads under a backlog. *Partly superseded* by [HIST7](bugs/HIST7-neo4j-reads-wait-beside-writes.md).
- [mongodb-cpu](mongodb-cpu.md): Where MongoDB's CPU goes, and why look-ups queue.
- [inferred-schemas](inferred-schemas.md): Columns and keys of MongoDB and Neo4j. *Partly superseded.*
- [lake-connector](lake-connector.md): Decoding and pruning Parquet. *Partly superseded.*
- [lake-table-layout](lake-table-layout.md): Which files form a table. *Partly superseded* by [lake-table-rule](lake-table-rule.md).
- [lake-table-rule](lake-table-rule.md): Which directories are served without a declaration.
- [lake-table-formats](lake-table-formats.md): Delta Lake, Iceberg and credentials.
- [lake-snapshots](lake-snapshots.md): One state of all tables from repeated listings.
- [lake-requests](lake-requests.md): Fewer S3 requests per query.
- [lake-many-files](lake-many-files.md): Scans of many small files.
- [lake-distribution](lake-distribution.md): Aggregating a large table on all planners.
- [lake-key-lookups](lake-key-lookups.md): Look-ups without a listing. **Superseded** by [lake-snapshots](lake-snapshots.md).
- [committed-columns](committed-columns.md): Inferred names and types in the replicated catalog.
- [accepted-primary](accepted-primary.md): Which PostgreSQL host a cluster reads.
- [engine-versions](engine-versions.md): Differences between engine versions, and how tests find them.
- [clickhouse-proofs](clickhouse-proofs.md): Server counters against reversed changes, refusals and stale replicas.
- [lake-file-stems](lake-file-stems.md): Telling datasets apart by file names. **Superseded** by [lake-table-rule](lake-table-rule.md).

## Checks

- [differential-testing](differential-testing.md): Comparing values and random queries with PostgreSQL.
- [postgresql-regression-suite](postgresql-regression-suite.md): What PostgreSQL's own tests found. *Partly superseded.*
- [promise-check](promise-check.md): Checking the promises under faults. *Partly superseded.*
- [overlapping-faults](overlapping-faults.md): Checking the promises under overlapping faults. *Partly superseded.*
- [fault-check-review](fault-check-review.md): A second reading of that check, and real engines on separate machines.
- [slowdown-check](slowdown-check.md): The check of the 3x bound.
- [two-core-fault-history](two-core-fault-history.md): The short fault run fails on two cores; measurements and rejected fixes.
- [answers-check](answers-check.md): Answers on new inputs.
- [protocol-review](protocol-review.md): The wire clients against their servers' documentation. *Partly superseded.*
- [review](review.md): The review of the first release. *Partly superseded.*
- [verdict-review](verdict-review.md): A model's review of what is called defined, impossible or refused.
- [cluster-fault-test-review](cluster-fault-test-review.md): Planted violations in the changed fault tests.
- [unreleased-work](unreleased-work.md): The work in 37bdf6f0 that was never released, and which of its fixes were ported.
- [test-runner](test-runner.md): One JVM per test class, scheduled across modules.

## Benchmarks and past runs

- [sandbox-data](sandbox-data.md): The data generator and process control.
- [standin-costs](standin-costs.md): Stand-in backends and their modelled times.
- [benchmark-method](benchmark-method.md): The peak mix, the driver and the oracle. *Partly superseded.*
- [benchmark-writers](benchmark-writers.md): Checking answers while the tables are written. *Partly superseded.*
- [benchmark-hot-rows](benchmark-hot-rows.md): Checking answers while writers change the rows that are read.
- [cost-of-the-fixes](cost-of-the-fixes.md): The dispatch mix after the correctness fixes, against 95c7bc85.
- [earlier-promise-results](earlier-promise-results.md): The fault runs and independent records before 95c7bc85.
- [full-size](full-size.md): The main job at 128 million rows on separate machines, and how it is measured.
- [where-the-time-goes](where-the-time-goes.md): The main job at full size, beside its limit, with the shares of computing and waiting.
- [dispatch-mix](dispatch-mix.md): The first run of the dispatch mix, and what copies and the new queue gain.
- [third-release-comparison](third-release-comparison.md): What the correctness fixes cost against 38670cd3, and the first run of the portal mix.
- [held-out-suite](held-out-suite.md): A placement suite that nothing was tuned to.
- [throughput-with-writers](throughput-with-writers.md): The peak mix beside writers.
- [baseline](baseline.md): The baseline 656da06, and the first runs against it.
- [release-comparison](release-comparison.md): The rate, latency and cold start with writers, against 1b18e1a. Superseded.
- [second-release-comparison](second-release-comparison.md): The same after the changes to shedding and copies, the validation mix, and Trino with writers.
- [peak-results](peak-results.md): The peak mix on static data, on 32 cores. *Partly superseded.*
- [trino](trino.md): Tuning Trino, and the comparison at scale 10.
- [placement-parts](placement-parts.md): What each part of the planner gains. *Partly superseded.*
- [past-runs](past-runs.md): Interfaces, data size, operators, connectors and large queries, up to commit 1b18e1a.
- [placement-results](placement-results.md): Placement quality of release 0.1.0. **Superseded** by [first-runs](first-runs.md).

## Bugs

Each `bugs/ID-title.md` records who found a bug, how it showed, its cause, the fix with its cost, and the test. Bugs with one cause
share a file, so search for the id. [Known issues](../docs/known-issues.md) lists the open ones.
