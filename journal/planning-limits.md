# Bounding the time and memory of planning

## Problem

28 chained self-joined common tables, `IN` nested 18 deep and a 100-way join each planned for 16 s to
over 30 s, and ignored timeouts. There were three causes.

| Cause | Change |
|---|---|
| A row count is a formula that shares its operands, so each self-join doubled the time to evaluate it | An operand of over 1,000 nodes becomes a constant |
| Each level of subqueries was searched with and without keys: 2^depth | After 6,000 steps only subqueries of up to three tables get new keyed variants |
| Each state tried a statement for every radius around every relation, and each statement compared all pairs per join: about n^6 | Above 20 relations a state tries three seeds, and one result grows |

The first greedy search still exceeded its memory limit on a 100-way clique over two backends: every
state rebuilt the other backend's whole component. Large components are now tried only in the first steps.

## Cancellation

Passing a token through some 40 static rewrites would have missed the next new loop. Instead the
traversals that all of them use (`Plans.mapChildren`, `Expressions.getChildren`) charge a budget in a
scoped value. That missed the parser and the binder, which walk syntax: 150,000 disjuncts ignored a cancel
for 3 s. They charge it too now. The budget is active only during analysis and search, because a
traversal during a failed query's cleanup must not throw.

Memory is counted where planning multiplies its input: copied expressions and row-count formulas.
Counting the size of every substituted value as well refused a legitimate query, whose trial
substitutions are discarded.

## Figures

First run through a client, with execution, over two PostgreSQL databases on a busy machine, so these are upper bounds.

| Query | Time | Reply to a 50 ms timeout |
|---|---|---|
| 28 self-joined common tables | 28 ms | |
| `IN` nested 18 deep | 172 ms | 58 ms |
| 100-way clique | 489 ms; 1.2 s as a new process's first query | 52 ms |
| 1,500 unions of a join | 905 ms | 52 ms |
| 150,000 disjuncts (2 MB) | 7.5 s | 643 ms; the lexer does not check |

## Long disjunctions

Adjacent equalities of one column now become one array parameter before the rewrites. Analyzing 150,000 disjuncts went from 6.1 to 8.5 s to 2.7 to 6.5 s
on an overloaded machine, at commit `37bdf6f0`. Normalization is 5% of what remains, and binding 55%.

Folding the tokens into an `IN` list would skip the binding, and share one template among all lengths. It was rejected on paper, because `IN` compares a `real` column in another type.
