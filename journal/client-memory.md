# Sharing client memory and connections between users

Messages up to 32 KiB were free, also once prepared, and results were charged to no client. 3,000
statements of 30 kB, or 2,300 held cursors, exhausted a 2 GB heap. One user could take the whole budget
for large messages, or every connection.

**Shares.** A fixed share per user wastes the limit where one service account is the only user. A user
now gets a fraction of what the others leave, so a newcomer always finds some, however many are greedy.

**What a statement costs.** Its text is a poor measure: 30 kB of disjuncts retain about 1 MB. Charging
each statement its template would refuse 5,000 connections that prepare the same 30 statements, which
share their templates. So a user pays once per template. With a share of 100 MB, the heap after a
collection was 105, 71 and 94 MB when cursors, long conditions and long literals were first refused.

**Idle sockets.** The SQL port closes its oldest unauthenticated socket instead of the newest. The JDK's
HTTP server cannot evict, and replacing it was not worth a dependency: its limit rose from 512 to
16,384 sockets, and silent ones are closed after 3 s.

**Disconnects.** Watching a socket takes a second thread, so it starts only after 50 ms of a statement,
checked every 20 ms (before: 400 and 100 ms). Three disconnects were noticed after 17 to 83 ms.
