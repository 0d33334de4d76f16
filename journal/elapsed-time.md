# Where a query's time starts

`FaultHistoryTest.historyKeepsEveryPromiseOnTwoCores` failed once on `ec65f4c2` with "P3: unreported times": a client had waited far longer than `elapsed_ms` said.
That run's logs were gone, so the wait was not traced. By the code, the clock started in `QueryLifecycle`, after three waits without a bound of their own:
the analysis, which can wait for a discovery; the first majority round, which a fault can stall; and the search for fractions in inferred columns. A repeated run also started a new clock.

The clock now starts when the connection's thread sees the first byte of the statement's first message. Parse, Bind, Describe and Close belong to the Execute that follows them.
After Flush or Sync the client may be idle, so the next message starts anew, as does each statement of a script. `QueryTimes` divides the time into contiguous phases, so the new part counts as planning or as a wait for the majority.
It must not count as time outside all phases, which the check of promise 3 takes for a wait in a queue.

`ElapsedTimeTest` holds a discovery during the analysis. Two delays remain invisible: the time before the connection's thread is scheduled, and the sending of the rows.
