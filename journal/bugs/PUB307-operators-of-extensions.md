# PUB307: an extension's operator replaced the built-in one

**Found by.** Independent testing of the connectors.

**Symptom.** With `intarray` in the search path, `depot_ids @> ARRAY[1]` failed with 22004 for an array with a NULL element.

**Cause.** Operators and aggregates were sent unqualified. One for the exact operand types, in any schema of the search path, precedes a polymorphic one of `pg_catalog`.

**Fix.** Statements qualify all aggregates, all operators other than comparisons, and the comparisons of the types that have none of their own: arrays, enums, `varchar` and `cidr`.
`IS DISTINCT FROM` cannot be qualified, so it is expanded for those types. Cost: an index of an extension's operator class, such as `gin__int_ops`, serves no pushed condition.

The other comparisons and the names of types resolve to `pg_catalog`, unless the search path lists it after another schema. Only then are they qualified too, so that ordinary statements stay readable.
That property is part of each table's digest, so a connection with another search path than the discovery's causes a new discovery. Changing the session's search path was rejected: functions below views depend on it.
The connector's own catalog queries still compare identifiers, names and integers with unqualified operators.

**Test.** `PostgresDatabaseTest.ignoresTheOperatorsAndAggregatesOfExtensions` and `ignoresAComparisonInASchemaThatPrecedesTheSystemCatalog`.
