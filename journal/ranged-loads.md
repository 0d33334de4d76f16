# Loading a large table as ranges

## Problem

A whole table was one statement. It had to end within a minute, and the feed had to cover its whole duration. A failure lost everything, and nothing served a query before the end.

## Options

| Option | Verdict |
|---|---|
| A longer timeout alone | The feed's log is bounded, so a load of minutes can find a gap when it ends |
| An unpublished segment that the loader extends and keeps current | It serves nothing meanwhile, and changes insert rows of ranges that are still to come |
| Keyset pages: `WHERE k >= ? ORDER BY k LIMIT n` | Needs no estimate, but not every engine can prove an ordered read beside writers |
| **Ordinary range segments, joined at the end** | Chosen. Each serves queries and follows the feed at once, so resuming is finding the gaps. The join only concatenates chunk lists |

`RangedLoad` reads the key's bounds, starts with about 260,000 rows at the highest keys, and adapts the width towards 4 million rows or 10 s. After a nearly empty range it reads the bounds of the rest again, which removes a high outlier.
A low outlier still makes the rest one statement.

The lowest range also has the NULLs. To add a column to a whole table, ranges may exist beside it until they replace it.

## Traps

- **Ranges and NULLs are not all documents.** MongoDB's comparisons skip a value of another type, so the joined table would have lacked that document, and `count(*)` would have been wrong. A nullable column's bounds are
  read once more while all ranges are held: that fails on such a value, and the feed drops the ranges if one is written later. The next attempt then uses one statement.
- **Neo4j refuses `min` and `max` beside writers**, since it has no snapshot. A test with a writer found that. The bounds are then computed from a scan of the key.
- **An update can cost a range.** MongoDB reports only the changed fields, so a row that moves into a held range may lack values. The load fills such gaps three times before it gives up.
- **A slow backend lost ranges that were already read.** In a run on starved cores, loads of MongoDB ended with a timeout after 43 and 65 s, presumably in the barrier or the wait for the feed that follow the rows. Those steps are now repeated, up to six times.

## Several statements

One range at a time read 100,000 documents/s from an idle MongoDB, so 16 million took 167 s, with the engine 14% busy and the planner 8%. Each waits for the other.
A load now has half of the publisher's connections, up to 8 and its cores, and the last ranges shrink so that all end together. On four cores, 2 million documents took 6 s, with about 3 µs each in the planner and in MongoDB.

Beside the statements of an overload on the same cores they took over 60 s: an engine shares its cores among threads. So the queue must also limit long statements.

A table of parts loads as groups of parts. One replaced lake file used to fail the whole attempt, and now costs its group. ClickHouse gains little, since one part has most rows.

## Not built

A load of parts does not resume after an outage or a timeout, nor does that of a table whose only indexes are on text or UUID columns.
