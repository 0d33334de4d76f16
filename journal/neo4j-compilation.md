# Why Neo4j's CPU per query rises under a backlog

## Problem

Neo4j's CPU per query more than doubled on a cold start and under a backlog, when it is scarcest.

## Measurements

CPU time of Neo4j's Bolt threads, on a machine with a load of about 130 on 32 cores, so only the ratios
mean anything. A look-up of hubs cost 1.7 ms, and 29 ms with a new text. A join of lanes and hubs cost
96 ms with a new text.

The plan cache's key includes the power of ten of the size of each list and string parameter. These are
consecutive runs of one text, in ms, in the last of three similar rounds:

| Keys | 1 | 1 | 5 | 50 | 500 |
|---|---|---|---|---|---|
| `IN $keys` | 44 | 3.2 | 45 | 55 | 62 |
| The list nested in another parameter | 55 | 3.6 | 3.1 | 3.1 | 4.2 |

A backlog makes Shunter merge statements, which lengthens their key lists, so Neo4j compiles every text
again just then. Besides, 16 concurrent first runs of one text cost 127 to 234 ms against 47 to 53 for
one, of which the further executions explain about 45.

## Decision

Lists of up to 100 keys are nested, so each text is compiled once for them, and Neo4j still searches the
index. Longer lists keep their size, since a plan for a few keys can be quadratic for many. Strings keep
theirs, because a nested value also loses its type, by which Neo4j chooses a text index.

The gain under a real backlog is not measured yet. A cold start still compiles each text once.

## Returned properties as parameters

Most texts differed only in the columns that they return. `[name IN $names | v[name]]` gives them one text.
In CPU ms on an 8-core virtual machine, a scan of 2,000 nodes took 4.2 that way, 4.6 with literal names
and 5.1 with `properties(v)`. A scan of 20,000 relationships took 52 against 43, so endpoints' properties and
scans in parts keep literal names. The peak mix at 250 queries/s then used 42 and 47 texts in 20 s, against 84 and
90. Neo4j's CPU per query did not change beyond the noise (3.5 and 4.4 ms against 3.3 and 5.0).
