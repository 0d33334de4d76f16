# Inferred columns in the replicated catalog

## Problem

Planners derived columns from [a set of facts](inferred-schemas.md) in the model. A name was recomputed from the order in which fields had been seen, per UUID, and a
replacement inherited some names. So a view or a grant could come to read another field (DOC92, DOC102), a subquery bound to an outer column (DOC101), and the outcome of
a migration depended on timing (DOC95, DOC100). Facts were stored asynchronously, so a planner served its own type after 3 s (KA18).

## Design

Each collection name has one catalog entry: a map from names to paths, which only an administrator changes, and the types of its two latest identities.
Samples and queries propose types. A discovery commits all proposals by compare-and-set, in batches of a million characters, and builds its tables from the entries alone.

| Question | Options | Choice |
|---|---|---|
| Names | An injective encoding of paths, or a map | The map. An encoding renames every `location_city`, and needs hashes at 63 bytes |
| Identities per entry | One, two or all | Two. With one, planners that see different UUIDs overwrite each other; all of them filled the model (CORE15) |
| A replacement during a sample | Verify the UUID afterwards, or accept it | Accepted. Names do not depend on the UUID, the types go to an identity that no longer exists, and each query verifies the identity. A discovery repeats the searches since its last run |
| A change during a rolling upgrade | Serve it uncommitted, write facts as before, or refuse it | Refuse it. The first is KA18 again, and the second keeps the replaced code |
| The facts of older planners | Drop them, or store their union | The union. They are observations, and it lets upgraded planners serve what an older one discovers. The trainer no longer arbitrates between their types |
| Migration | All at once, or per collection at its discovery | Per collection: before 38670cd3, facts are keyed only by a hash of the UUID. The facts stay in the model for collections that return |
| A planner that has not recovered | Sample and discard later, or wait | Wait. It answers no query anyway. Without a majority, its SQL port opens 10 s later: after 18 s in one run |
| Which scans search for further fields (KA15) | All that read every column, or only those under `*`, a whole row or a natural join | The latter; see below |

## What failed

The first version treated every scan of all columns as `*`, on the guess that queries rarely name them all. Two conformance tests did: a collection with `_id` and one
field, and a label without properties. A traversal through a label with one property would have run in Shunter. `NamedColumnScans` exempts such scans.

## Measurements

One client and one planner, in three alternating runs of 3 s after a warm-up, with 20,000 rows. The load average was 88 on 32 cores, so only large differences would show.

| Query | 38670cd3, ms | With committed columns, ms |
|---|---|---|
| MongoDB look-up of one column | 21.3, 19.4, 16.2 | 20.8, 20.0, 16.3 |
| MongoDB look-up with `*` | 16.6, 16.2, 14.7 | 17.4, 17.3, 9.4 |
| MongoDB self-join of one row with `*` | 25.6, 21.2, 19.9 | 19.6, 20.7, 20.6 |
| Neo4j look-up with `*` | 6.3, 3.9, 2.0 | 6.0, 2.7, 2.0 |
| Neo4j scan with `*` | 17.6, 19.2, 28.0 | 16.9, 25.2, 30.0 |

Table copies were on and nothing wrote, so the Neo4j rows may not include the cost of `keys(n)`.

Three planners were upgraded one at a time beside a loop of queries on both engines. All 474 answers were right, and the only errors were connections to the planner that was restarting.
48 collections of 1,600 long fields filled the 32 MB, within 39 model versions. A planner with an empty disk recovered that catalog, and dropping collections made room.
In `InferredCatalogTest`, 10,000 tables of 10 columns take 3 commits.

At that scale, a discovery still samples and compares every collection, and each commit makes every planner scan the section's keys.
