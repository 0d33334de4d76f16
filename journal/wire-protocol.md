# The wire protocol server

Superseded by [client-memory](client-memory.md) as to memory limits and the time to notice a disconnect.

## Problem

Every query passes through the protocol layer, and a look-up may use 0.5 ms of CPU in all. A planner
must hold 5,000 mostly idle connections, and must stop backend work when a client disconnects. No
maintained Java library implements the server side.

## Options

**Netty event loops or a thread per connection.** A statement blocks on backends and on the
observation's fsync, so an event loop would have to hand every statement to another thread and back.
Netty was not built. A virtual thread per connection runs the statement on the thread that read it.

**Noticing a disconnect.** A thread that is running a statement does not read its socket. A second
reader thread per connection would add a hand-off to every message. Instead one supervisor visits
all connections ten times a second, and starts a read on a new virtual thread only for a statement
older than 400 ms. Whatever that read returns is kept for the next message. A short statement pays
for four uncontended monitor entries.

## Measurements

pgbench against one planner on a shared 32-core machine whose load average was 55 to 95, so trust the
ratios only. CPU is the process's user and system time divided by the statement count.

| Statement, 32 connections, closed loop | CPU per statement, 3 runs | Statements/s |
|---|---|---|
| `SHOW application_name`, prepared: protocol and session | 53, 57, 58 µs | 106,000 to 112,000 |
| `SELECT $1 + 1, current_user`, prepared: also the engine | 94, 96, 100 µs | 63,000 to 73,000 |
| The same with a literal, simple protocol | 97, 98, 101 µs | 67,000 to 78,000 |

More than half is system time. I assumed that these figures carry over to a realistic rate, and they
do not: at an open-loop 5,000 statements/s the second statement cost 247 to 266 µs, presumably because
every message then has to wake parked threads. So I compared ways of waking them, with 200
connections at 5,000/s and a new JVM for each run, alternating:

| Variant | CPU per statement, 3 runs |
|---|---|
| Virtual threads, default pollers (themselves virtual threads) | 342, 290, 292 µs |
| `-Djdk.pollerMode=1`: pollers on platform threads | 242, 245, 227 µs |
| 8 carrier threads instead of 32 | 273, 288, 314 µs |
| Both | 231, 215, 237 µs |
| A platform thread per connection | 204, 198, 217 µs |

`pollerMode=1` alone gains about a fifth, and `bin/shunter` sets it. Fewer carriers gain nothing
measurable by themselves and would cap a busy node. Platform threads are 13% cheaper still for this
statement, which starts no other thread. They were not adopted: real queries fan out to virtual
threads anyway, and I did not measure 5,000 platform threads. The variant is a one-word change in
`PgServer.startConnection`.

With the default pollers, 5,000 connections were established in 1.3 s (no password), added 88 MB of
live heap, or 18 KB each, and served 5,000 statements/s without a failure on 109 threads.

A result of 5 million rows and four columns took 2.6 to 3.1 s as `COPY ... CSV` into psql, of which
0.7 to 1.4 s produced the rows.

The collector is G1 with a 25 ms pause goal. [planner-cpu.md](planner-cpu.md) compares it with others.

## What went wrong

- The first version asked a result for its row count. A stand-in streams its result and cannot know
  it, so rows are now counted while they are sent, and a portal finds its end by reading.
- Binary COPY sent its file header as a message of its own. That is legal and psql's output was
  identical to PostgreSQL's, but psycopg parses one message as one row and failed.
- Limiting each message to 64 MiB does not bound memory, since each connection can keep thousands of
  statements. Anything over 32 KiB now draws on one budget, and the buffer grows with the bytes
  that arrive rather than with the declared length.
- A rebuild overwrote jars under running planners, and the resulting `NoClassDefFoundError` escaped
  the connection thread. Jars are now unlinked first, and an `Error` fails only its statement.

Mutation fuzzing (20,000 conversations, 200,000 parameter values over all types in both formats, 5,000
SCRAM exchanges) found no internal error, hang or leak. It is not coverage-guided.
