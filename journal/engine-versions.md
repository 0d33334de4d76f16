# Engine versions

## Problem

The manual promised PostgreSQL 14, MongoDB 5.1 and Neo4j 5.26, but only the newest versions were tested. Independent tests found wrong answers:

| Id | Engine | Difference |
|---|---|---|
| PUB30 | Neo4j, all versions | `-0.0 < 0.0` is true |
| PUB31 | PostgreSQL before 16 | A numeric power with an integer exponent has 16 decimal places, so `power(10.0, -18)` is 0 |
| PUB32 | PostgreSQL before 18 | The cast of a JSON null fails |
| PUB33 | PostgreSQL before 17 or 18 | A bound infinite interval is finite; a negative interval has another quarter |
| PUB34 | MongoDB up to 8.0 | `$dateAdd` loses a second before 1970 |

## Finding the rest

The conformance cases were written one by one, and covered none of these. `PushedValueSuite` instead takes the probes of `ValueSemanticsTest`, stores one operand in the engine,
and compares the pushed outcome with Shunter's own. Before the fixes, 852 of 102,901 pushed queries differed on PostgreSQL 14. Besides the above, these were `width_bucket`, the templates `V` and `RN`,
differences of infinite timestamps, the input of numbers, intervals and `"char"`, numeric scales, and several SQLSTATEs. In Neo4j it found `least` of the two zeros.

Samples miss what needs one special value. `VersionProbes` adds such cases, chosen from the changes between releases: overflows, words in date input, and the 27 case pairs of Unicode 16, which PostgreSQL 17 lacks.
Some rules for them are precautions whose absence was not tested.

The suite also found a race in `Overloads`: a nested cache computation failed with "Recursive update" if two keys shared a bucket.

## Options for PostgreSQL

| Option | Outcome |
|---|---|
| Require 18 | Excludes most installations |
| Keep every expression that can differ | Includes `text::integer`, `text::date` and timestamp arithmetic, so ordinary filters would transfer tables |
| Evaluate in Shunter after every data error of an older version | Needs no list of errors. But a plain division by zero would cost a scan, and an error in a backend's view would lose its SQLSTATE |
| Per construct: rewrite it, keep it, or repeat after its own errors | Chosen; `VersionRules` |

Three rewrites keep common expressions pushed. `nullif` removes a JSON null before a cast. Before 16, a letter outside ISO 8601 is replaced in date input, and 7,005 years are added to both sides of a timestamp difference.
Both turn a silent difference into an error, after which Shunter evaluates the expression. Their cost per row was not measured, and an index on the original expression no longer matches.
On 17, `translate` adds the missing case pairs. Statements for 18 are unchanged.

MongoDB and Neo4j get one translation for all versions. `$dateAdd` only measures how far the start of the day moves, and is omitted for an interval without months. Neo4j compares `x + 0.0`.

## Versions

`sandbox/src/main/resources/engine-versions.txt` lists the tested ones. `MinimumVersionTest` starts an older server of each engine, and asserts its refusal.
MongoDB's minimum rose to 6.0: 5.1 to 5.3 were short-lived releases on which no test had run. Untested are MongoDB's releases between the listed ones, all but three of Neo4j's monthly releases,
Neo4j Enterprise Edition, and PostgreSQL after 18.6, which conda-forge did not serve. The pushdown suites passed once on Neo4j 2026.11.0, which is not listed, since the published measurements use 2026.08.1.

On MongoDB 6.0, a capped collection failed with 40001 and "concurrent changes"; it now gets 0A000 with the required version. That version also rejects some joins with a sharded collection, which Shunter then evaluates.
Outside the pushdown suites, several test classes need a recent engine for their own set-up: ICU, virtual columns or fail points.

The sandbox had selected MongoDB's classic query engine, with a parameter that 6.0 lacks. It now runs the default engine, as users do.
It had also set `client_connection_check_interval` for the whole server, which hid that a killed planner's statements kept running (SCALE5). Each connection now sets it.
