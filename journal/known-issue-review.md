# Review of the known wrong answers and leaks

Each entry of "Wrong answers and lost changes" and "Access" in the [known issues](../docs/known-issues.md) was examined once, with one question:
is there an exact answer, or a refusal that names its remedy, which does not harm ordinary use and needs no detector? The verdicts come from reading the code, the tests and each bug's journal file. Only the fixes were run.

## Fixed

| Id | Fix | Cost |
|---|---|---|
| LIM14, types | [A view keeps its inferred types for its readers](bugs/LIM14-hidden-rows-change-a-type.md) | After a visible value has widened a column, readers get an error until the view is replaced |
| TAB1 | The commit that drops or renames a view revokes its grants, as for a saved table. A `GRANT` that commits after that drop gets 40001 | A script that drops and creates a view in two transactions must grant again, as in PostgreSQL |
| TAB2 | A created table stores each column's collation | A column with a backend's libc collation cannot be sorted without `COLLATE`, as in its source |

TAB2 was wider than listed: an ICU collation was dropped too, which changed the order of rows.

## LIM11

[Its file](bugs/LIM11-lagging-replicas.md) shows why no read-only statement proves a replica current, and what the refusal of all replicated shards cost. Two narrower designs were considered:

| Design | Why not |
|---|---|
| Refuse only shards with several replicas of an unreplicated engine, whose lag has no bound | Such a cluster is exact if clients insert through the `Distributed` table in the foreground, and Shunter cannot see how they insert. It is also the only kind of replica that the tests can run, and the released tests require that default settings serve it |
| Wait out the resolution of ClickHouse's delay before each query | Adds a second to every query of a cluster, and still proves nothing, since the replica learns of inserts from a Keeper server that can lag |

## The others

| Id | Why it stays |
|---|---|
| LIM12 | A backend's `now()` cannot be set by a reader. The other cases lack a grant, the plugin or a snapshot; refusing them would refuse those ordinary setups |
| Copied partitions | `region=eu_old` is a valid value. Only guessing from names, which [was deleted](lake-table-rule.md), tells it from a copy |
| LIM10 | A file that a dead writer has partly overwritten has one size and time. Parquet has no mandatory checksum that would show two versions |
| KA1, KA3 | The change is reversed before any token is read again, or happens on a server whose counters are out of reach. Refusing means refusing every query of two tables, or of a replicated one |
| REL4 | The view's text is on a shard or behind a definer, where the user cannot read it. All such views would have to be refused |
| HIST11, LIM47 | No planner can reach the second primary. Refusing while any host is unreachable would end failover |
| KA10, LIM28 | A listing is no snapshot, and a plain directory has no version. A table format is the remedy |
| FILE17 | Nothing in or beside the files shows that another table has imported them |
| KA33 | The rows are right. Raising PostgreSQL's error needs evaluating outputs that no one reads, which would stop the pruning of columns in every such query |
| KC20, CORE111, CORE114, LIM17, OPS90, LIM16 | Each follows an operator's recovery without the members or disks that hold the truth, so no planner has the facts for a refusal |
| QRY1211, QRY1021, QRY1533 | Proving that no document has a field takes a scan of the collection, for every correlated subquery with an unqualified name |
| KA40, LIM18 | Not reproduced |
| USER133 | The alternative to the error is to read every such view whole, although its filter almost never fails |
| LIM14, time | A reader's time depends on the hidden rows in every plan, as in PostgreSQL |
| LIM14, configured and earlier views | They have no stored types. Fixing those that a planner sees first would make them differ between planners |
| FILE570 | [The exact rule](bugs/FILE570-cached-footer-of-a-denied-object.md) costs one request per pruned file, so a look-up in 1,000 files would send 1,000. The answer is exact and has no row of the denied object |
| ADM132 | It ends with `user import`, and the other planner runs a release that cannot change |
| USER90, LIM7 | It is the price of hiding the rows: any filter below the barrier would decide whether a hidden row fails |
