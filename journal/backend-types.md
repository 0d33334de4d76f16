# Types that backends define

## Problem

Every type outside the built-in list was read as text. `max` of an enum (low, medium, high) was medium,
`citext` lost its equality, and $9 exceeded $1,000. The cast on the column also disabled its indexes.

## Decisions

- **An enum value is its label.** An ordinal would sort faster, but changes when a label is inserted, and
  every connector would need to convert. Only the comparator knows the order.
- **Enum types are equal by name and labels,** so shards and per-tenant schemas can be combined. `=` also
  accepts text, unlike in PostgreSQL: JDBC declares strings as `varchar`, and it worked in the last release.
- **Enums and citext have their own OIDs in results.** The first version described them as text, which is
  safest for drivers. The generated-schema test showed that as a different column type from the reference's.
  Opaque values remain text, since a driver that knows `int4range` would expect its binary form.
- **citext carries its database's case mapping** (ASCII, simple or full). With one mapping, either its
  indexes could not be used or a unique column could hold two equal values.
- **inet is stored as its canonical text.** Hashing and spilling need nothing new; a sort parses values.
- **Composite types are records,** not opaque: `IS NULL` on a row looks at its fields.
- **Nondeterministic collations are opaque.** Reproducing them needs the backend's ICU version.
- **Deterministic collations are ignored,** also explicit ones, since the reference orders text by code
  point. An opaque type would refuse their equality, which is exact. Refusing only order and case would
  need collation derivation in the binder. Both decisions are superseded by [collations](collations.md).
- **Parameters are bound by OID.** A cast that names the type needs `USAGE` on its schema, and a cast from
  text to an enum is only stable, so PostgreSQL would not fold it.
- **`column::text = keys`** gains the condition `column = ANY (parsed keys) OR NULL`, which an index can
  serve and which never changes the three-valued result.

80 rounds of generated schemas from seed 100, with DDL during the queries, gave no mismatch in 41,688
executions.

## Unicode case

The reference moved from the locale C to the builtin C.UTF-8. Java 25 and PostgreSQL 18 both have Unicode
16; a test compares case and classes for the first two planes. A comparison over all code points showed
that DuckDB maps ß to upper case and lacks the 27 pairs that Unicode 16 added, so a stand-in rejects
those values.

Two wrong steps, both caught by comparison with PostgreSQL: `citext` joined the string category, which made
the comparison kernel treat it as text; and the `ILIKE` form for PostgreSQL 14 to 16 dropped the padding
of `char(n)`.
