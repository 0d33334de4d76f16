# Validated copies of small tables

## Problem

In the peak mix, 44% of the fragments read only five small tables, which hold 0.5% of the data. A copy in
the planner may serve them if each query proves it current, with read-only rights and without a trigger
or a new column. The benchmark's writers change each of these tables every 5 s, and commit 200 times per
second to other PostgreSQL tables and 20 times per second to other Neo4j labels.

## Versions

| Engine | Option | Verdict |
|---|---|---|
| PostgreSQL | `pg_current_snapshot()` | Changes with every commit to any table |
| | Logical decoding, or a version row | Needs more than SELECT |
| | A hash of the values | `1.0` and `1.00` hash alike, and a text form is slow |
| | Count and sum of a 64-bit hash of `ctid` and `xmin` | Chosen, and [replaced by SHA-256](bugs/KA26-collision-of-a-copy-version.md). It costs a scan of the table |
| Neo4j | The bookmark, or a declared version | The only exact tokens; see [neo4j-snapshots.md](neo4j-snapshots.md) |

The digest alone misses a new expression of a virtual column, and could recur after a rewrite, a crash or
a restore, so the version also has a value for each of these. A restored Neo4j can repeat a bookmark, so
an outage discards all copies.

## Design

- **All fragments of a backend or none.** Mixing would need the version inside the query's own
  transaction, which cannot be shared and costs as much as the look-up that it replaces.
- **Validate before use.** Validating after execution would hide the round trip, but needs a retry
  path, and stale rows can raise errors. The validation happens at the first fragment instead. Any round that
  began after the execution did counts, so a fragment late in a plan often waits for nothing.
- **The executor chooses, not the search.** Whether a copy is current changes every 50 ms in a written
  graph, and models are published every 500 ms. The model only supplies the table's size. A run on copies
  trains row counts and plan histories, but no backend cost. The price is that the search does not know
  that a scan of a copied table is cheap; only measured plans show that.
- **A query starts a validation only if that is no slower than its statements.** A look-up of one of
  50,000 rows would otherwise pay for a scan. It still uses the rounds that larger fragments start.
- **Loads are paid from savings.** Each set of tables has a balance: saved statement time, plus 5% of the time
  of statements that it could have saved, less loads and validations. Rent-or-buy, which loads once
  statements have cost as much as a load, was rejected on paper: it pays twice per change.

## Results

See [throughput-with-writers.md](throughput-with-writers.md) for the whole mix. Copies were measured there
together with other changes. PostgreSQL's CPU, which only they affect, fell from 1.33 and 1.40 to 1.08 and
1.10 ms per query at 1,200 queries/s.

**Neo4j's copies do not pay without a declared version.** A copy lives 50 ms on average, and loading 2,000
nodes takes 8 ms, so a planner needs several hundred such queries per second to break even. With one planner at 400 queries/s, on an
overloaded machine, copies served 2,759 runs for PostgreSQL and 2 for Neo4j. Their gain on a static graph,
or with declared versions, is not measured.
