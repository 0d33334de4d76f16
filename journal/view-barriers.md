# Hiding a view's rows

## Problem

A user with a grant on `staff JOIN teams WHERE is_public` alone read hidden rows from error messages.
An equality that can fail becomes a join key, and the search joined it with `staff` before `teams`.
Masking messages did not help, because the occurrence of an error tells as much. Overflows, and
patterns that fail only on some rows, were pushed to the scans by design.

## Options

1. **Treat every expression of the user as able to fail**, so that the existing rules keep it above its
   block's joins. Not built: those rules have exceptions (join keys, partial aggregation, projections
   under an outer join), each of which would be a leak, and a backend reorders a pushed statement again.
2. **A new plan node.** Every connector, the executor and each rewrite would need a case, and a
   forgotten case fails open.
3. **`LIMIT ALL`**, which already fixes join order. An engine or a translator may drop it as a no-op.
4. **A limit of 2^60 rows.** Chosen. Moving a filter below a limit changes results, so no correct
   optimizer does it, in Shunter or in a backend, and the view can still be pushed with what is above it.
   A forgotten case costs speed, not secrecy.

Two rules win back the speed. Filters and bind keys that consist of comparisons pass the barrier. If the
query has nothing else outside its final projection, the barrier is removed and the plan is the
administrator's. USER1 and USER25 narrowed that to a limit or an aggregation of a single view.

`FailureMode.NEVER` was the first guess for "may pass", and is wrong: `name LIKE 'sec\'` fails in
PostgreSQL only on rows that start with `sec`. The test is a short list instead. A plain comparison can
also carry the view's own arithmetic down, through a group key, so such columns do not pass.

Only users without a grant on some table of the query get barriers; this is part of the template's key.

## Check

Ten expressions that fail or sleep on one hidden row, in nine query shapes, over five views (one
PostgreSQL database, two, a filter, a semi join, a union): 0 of 450 fail for the restricted user. For an
administrator, who gets no barrier, 44 do.

## Cost

`sum(a * b)` over a view that joins two backends cannot be aggregated below the join for such a user.
Timing remains a channel.
