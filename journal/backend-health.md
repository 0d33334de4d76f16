# Telling a frozen backend from a busy one

## Problem

A query that needs a frozen backend must fail within seconds, but a frozen process keeps its sockets
open, so only silence reveals it. An overloaded backend is silent too, and declaring it unreachable
fails every query that is running there, exactly when the system is under stress.

## Versions

1. Unreachable when a health check fails. Rejected on paper: a stale connection after a backend's
   restart, a pause of the planner itself, and a slow check would each fail all queries.
2. Unreachable after two failed checks or 3.5 s without any sign of life, where a batch of rows for
   any query counts as a sign, and a gap in the planner's own clock resets the timer. A stopped
   stand-in (SIGSTOP) failed its query after 3.31 to 3.56 s in five trials.

   I believed that query traffic would always vouch for a busy backend. It does not on a large
   cluster: with 48 planners at 1,200 queries/s and a stand-in taking 1 to 5 s per statement, about
   550 queries got HV00N during warm-up. Each planner sees a 48th of the traffic, so it can hear
   nothing for seconds. Reading the code showed a second flaw: two check timeouts could add up to
   "two failures" only 2.5 s after a response. The connectors' own 2 s login timeout was a third
   candidate; the run did not record which cause accounted for how many.
3. Only quick failures count as refusals. A backend that shows life after a check has
   timed out has proved to be overloaded, and for the next 30 s may be silent for 15 s. A freeze that
   was declared does not earn that allowance, so a repeated freeze is found as fast as the first:
   3.31 to 3.58 s in five consecutive trials, with recovery 0.13 s after SIGCONT. The 48-planner run
   was not repeated for this entry.

Asking the other planners whether they hear the backend was rejected: when only this planner is cut
off, their answer would keep its queries waiting until their timeout.

## Cost of the third version

Superseded by [the next section](#five-seconds-for-a-busy-backend-too).

A backend that freezes while it is known to be overloaded is detected after 15 s instead of 3.5 s. A
backend that goes from healthy to more than 3.5 s of total silence cannot be told from a frozen one.

## Five seconds for a busy backend too

The 15 s allowance compensated for a flaw: a check gave up after 2 s (1.5 s in Neo4j), so a backend
that needed 2.5 s per response was never heard at all, and each new check also had to log in again.
Checks now wait 3 s, a slow success marks the backend as busy, and a busy backend may be silent for 4.7 s.
A check timeout of 5 s was tried first. It would hear every response that can matter, but connectors
promise to report a frozen backend within 5 s, and their conformance test failed.

A stand-in was stopped for 2.6 s, to make it count as busy, and then stopped again. Its query failed
after 4.70 to 4.75 s in five trials. The cost: a live backend that is silent for longer than 4.7 s is now
declared unreachable.

## Behaviour at commit 4f668420

A planner checks each backend twice a second. Queries that need a dead or frozen backend fail with
HV00N within four seconds, and work again when a check succeeds. A backend that still returns rows
for any query counts as alive, however slow its health checks are; after it has proved overloaded in
this way, its failure takes up to five seconds to detect. A planner also starts while backends are down.
