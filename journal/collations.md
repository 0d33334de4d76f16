# Collations of columns

## Problem

A column declared `COLLATE "de-x-icu"` sorted Zebra before Äpfel without a word. `lower` on a `name` or on a
`COLLATE "C"` column changed É, which PostgreSQL leaves alone. `name = 'alpha'` under a case-insensitive
collation was refused, although that filter is the reason why such a column exists.

## Options

| Option | Verdict |
|---|---|
| The collation as part of the type | Every function's result type would have to carry it, and type equality is used everywhere |
| ICU4J in the planner | Its version is not the backend's, and libc's collations have no counterpart. It was [added later](#icu) for the built-in ICU collations |
| **One pass over the bound plan** | Chosen. `COLLATE` binds to an identity call, which the pass removes; no later stage knows of collations |

- Under "C", a case function or pattern match receives each non-ASCII character as a private-use one, and
  its result is mapped back. One wrapper thus serves all of them, and the regular expression engine needs no
  second mode. The private-use planes hold only two planes, so a character above U+1FFFF is refused.
- Under a backend's own deterministic collation, order and case are refused when the query is bound.
- A comparison of a nondeterministic column with constants is a function that only the PostgreSQL connector
  can translate. Every policy pushes filters. Where it is not pushed, as in a select list under `pull`, it
  raises 0A000: that error can depend on the plan, but no answer does.

The first version refused `\u00fc` in a pattern under "C". `ValueSemanticsTest` showed that as soon as it
stopped adding `COLLATE "default"` to `name` arguments; such escapes are now mapped too.

A record's collation is a tree with one entry per field. Putting it into the record's type would have been
closer to PostgreSQL, but the common type of two records is built anew and would lose it.

`folded::text = 'alpha'` was bytewise, while PostgreSQL keeps a nondeterministic collation through the cast.
Such text now passes only through operations that are listed as comparing nothing.

## ICU

Users of a database with the locale en-US had no way to get its order. ICU4J 78 has the rules of the reference's ICU.

| Option | Verdict |
|---|---|
| A collation in each `SortKey` and comparison | Every operator, estimator and connector would have to respect it, and one that forgot would answer wrongly |
| **A text key: ICU's sort key, a separator, and the text** | Chosen. Its code point order is the collation's, with PostgreSQL's bytewise tie-break. It is invertible, so `min`, `max` and `mode` run on keys unchanged |

The price is that no such comparison or sort is pushed, even to a backend that has the collation and an index for it.
