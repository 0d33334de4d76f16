# Views that users create

## Problem

Views existed only in each planner's configuration file. A created view cannot be recomputed, must be the same on
every planner once its statement returns, and has a definition that nobody has reviewed.

## Storage

| Option | Verdict |
|---|---|
| Observations and the model, as for inferred schemas | Republishing an older model would drop views, and training is asynchronous |
| Commands that the state machine validates | The `cluster` module would have to know SQL, and planners' catalogs differ |
| **Opaque values with compare-and-set on one revision** | Chosen. The session validates, and checks for conflicts again if it loses |

A revision is a random id, and the state keeps the last 1,000. So a proposal can be repeated across a change of
leader, and its sender still learns whether it won.

## Visibility

A change takes a model version, which statements already order. But a statement learns the majority's version only
when it finishes. Reading it first would add a round to every query of a view, and of any name that a view could
hide. Instead the commit waits until the reachable planners have activated the version, and a query runs once more if
its template turns out to have changed. The options were not timed against each other.

On three planners, 400 replacements through psycopg were each read at once on another planner, and none was stale.
The views survived `kill -9` of all three with one disk wiped, and were refused while one planner ran release 0.1.0.

## Meaning

PostgreSQL stores a bound tree. Shunter stores the text, with each named relation's columns, the search path, the time
zone and the time. The binder hides later columns and relations, which fixes `*`, `NATURAL JOIN` and unqualified names
with one rule.

Barriers were omitted inside views, since configured definitions are trusted. A temporary view over a granted view would
then have evaluated its author's expressions on hidden rows, so a created view keeps the barriers within it.

Column grants were checked on the optimized plan, which cannot tell a view's scan of a table from the user's own. The
binder now records the columns of each named relation, and whose grants apply.
