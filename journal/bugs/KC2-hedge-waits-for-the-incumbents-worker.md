# KC2: a hedge waits for the worker that its incumbent holds

**Found by** a design review of the race. The test of this case had been eased from one worker to four.

**Symptom.** With one worker and a stalled aggregate, 1, 8 or 30 queries all ran into their timeout of 120 s.

**Cause.** Only a complete answer ended the incumbent, and the hedge could not complete without the incumbent's worker.

**Fix.** If the hedge is late too, has returned no row, and the backend has completed nothing for 100 ms, `Race` preempts the incumbent.
It restarts at 1.5 times the elapsed time, and is preempted again no earlier than at 4 times its start, which keeps the query within 3 times the plan's own time.
If the hedge has the operator that is likelier to stall, the hedge is cancelled instead.

**Failed attempts**, in `RaceSimulationTest`:

- Preempting whenever the hedge was late. On an idle backend every slow statement looks blocked, and the pause delayed the hedge's replacement:
  a daily query took 223 s in its third run, against a bound of 120 s. A hedge that is expected to be long is now replaced first.
- "No later statement has completed" as the only evidence. It also holds behind the backlog of a burst.

**Cost.** An incumbent that is slow, and not stalled, can be restarted. The race cannot tell a backend's pause of over 200 ms from a stall.

**Test.** `RaceTest.aggregatesThatOccupyEveryWorkerYieldToTheirHedges`, again with one worker.
