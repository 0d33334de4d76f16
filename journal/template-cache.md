# Template cache

## Problem

Dashboards and analysts send the same query with other literals, usually not as bound parameters. The
cost of analysis matters, and learning matters more: the planner learns per template, so a template per
literal would never learn. But some literals change the plan (`ORDER BY 2`, `numeric(10, 2)`), and
sharing across those is a wrong answer.

## Options

| Option | Verdict |
|---|---|
| Cache by exact text | No sharing at all for literals |
| The lexer decides which literals matter, from the tokens around them | It would need the grammar: in `ORDER BY a, 2` the 2 is a position, in `ORDER BY f(a, 2)` it is not. Every omission is a wrong answer |
| Parse each time, and cache by tree | Pays for the parser on every query, and the parser does not know about GROUP BY matching either |
| The binder records what it read | Chosen |

The lexer replaces every literal by its class. The binder either asks for a literal as a parameter, or
reads its value, which *pins* it. A literal that nobody asked for is pinned too, so forgetting a case
costs sharing, never correctness. The first cache level maps a fingerprint to what was observed, and the
second maps the observations to the template.

`SELECT x + 1 ... GROUP BY x + 1` depends on two literals being equal, not on their value. Pinning both
would make a template for each threshold of a `CASE WHEN amount > 500` bucket. So a second kind of
observation records the outcome of a comparison between two slots. Failed comparisons are recorded too:
with `ROLLUP (x, x + 1)`, `x + 2` is valid but means something else than `x + 1`.

Aggregates that differ only in literals are not compared, except under DISTINCT with ORDER BY, where the
meaning needs it. A pivot of 100 `count(*) FILTER (WHERE k = ...)` would otherwise check 4,950 pairs on
every look-up.

2147483648 and 9223372036854775808 have classes of their own, since their type depends on a preceding minus.

## Measurements

Thread CPU time in one JVM, JDK 25, a 32-core EPYC at a load average of about 40, so the figures are noisy.
Range of three rounds after one warm-up round; 100,000 hits or 2,000 misses each, over 1,000 texts.

| Query | Characters | Miss, µs | Hit, µs | Computing the parameters, µs |
|---|---|---|---|---|
| Look-up in one table | 75 | 38 to 45 | 2.3 to 2.7 | 0.3 |
| Three tables, `now() - interval`, top-N | 289 | 193 to 232 | 5.7 to 7.4 | 2.0 to 2.1 |
| Six tables and a correlated aggregate | 641 | 457 to 560 | 14.7 to 15.4 | 1.6 to 1.8 |

The cache alone gains a factor of 15 to 35. A hit costs about 23 ns per character, since the lexer allocates
a token and a string per word. A fingerprint that writes straight into a buffer measured 0.7 to 2.9 µs in
a prototype. It was not built: it is a second lexer, to save 1% of a look-up's 500 µs.

## Constant expressions

`now() - interval '7 days'` becomes a derived parameter, so that a connector sees `column > parameter`
whatever functions its engine has. Evaluating all of them before the query is wrong for
`$1 = '' OR id = $1::bigint`. Leaving those in lazy positions alone loses nearly all of them, since every
conjunct but the first is lazy. PostgreSQL folds everything that no *constant* condition rules out, so
each derived parameter is guarded by the constant conditions before it, and one that the final plan does
not use is not evaluated.

Derived values exist before the executor accounts for memory: 1,000 calls of `repeat('x', 16000000)`
filled the heap. They now share one budget, and only arithmetic and casts are folded into the cached plan.

## Literals that belong to the template

- positions in `GROUP BY`, `ORDER BY` and `DISTINCT ON`, and type modifiers;
- a divisor, the second argument of `NULLIF`, the scale of `round` and `trunc`;
- the unit of `date_trunc`, `extract` and `date_part`, a time zone, the format of `to_char`;
- the value of `INTERVAL '3' DAY` (but not of `INTERVAL '3 days'`), frame offsets, `jsonb` subscripts, a scalar subquery's `LIMIT`.
