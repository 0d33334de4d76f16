# Restarting a node whose disk may be old

Superseded by [cluster-restart-rule](cluster-restart-rule.md).

## Problem

Raft and quorum replication both assume that a node remembers what it acknowledged. A restored backup, an empty disk or a torn
log breaks that, and a node cannot tell an old disk from a current one. Ratis does not try: with one node lagging, one stopped
and one on an old disk, it elects a leader without committed entries, and the replicas diverge.

## Options

| Option | Verdict |
|---|---|
| Rejoin under a new name after every disk incident | Needs an operator, and an old disk goes unnoticed |
| Discard the Raft state at every restart | Safe for one node. A rolling restart copies the whole model each time, and a restart of all loses everything |
| Recover only from a majority of the others, else wait | Safe, but two of three nodes could never resume after a power loss |
| Gate Ratis's RPCs until recovery, with a fallback for a lost majority | Chosen |

The gate needs control of Ratis's transport, so Ratis runs over the members' own connections (`PeerRpc`). That also removed gRPC, a
second port and a second TLS setup, and lets a single node run without any port.

## Design

**With a majority of recovered members,** the node follows but does not vote. It proposes a `Join` entry; when that is applied, its
log again holds everything that it could have acknowledged. The `Join` also begins a new epoch of the streams.

**Streams.** The first plan was to copy a quorum's batches to the restarted node. Waiting until they are *trained* is simpler: no
copy, no extra write, and the same `Barrier` then serves membership changes. It costs about one publication interval. The epoch
closes a race that copying alone leaves open: an origin holds the old incarnation's acknowledgement, the node recovers before
the batch reaches anyone else, and the origin then completes a majority that includes a copy that no longer exists.

**Without such a majority,** committed entries may be missing from every reachable log. The node waits 3 s for the rest, and votes for
the longest reachable log. Three counters could then repeat values that only the absent witness knows: the term, the epoch and the model
version. Each is therefore raised to a bound derived from the wall clock, which normal operation never reaches. A fixed jump was
the first idea; two lost jumps defeat it.

**The witness returns** with applied entries that the leader lacks. Unique terms make that visible in any append: an entry with an
index at or below the applied one but a higher term, or the reverse. The witness moves its Raft directory aside and restarts its
replication. Its batch log keeps 48 MB of trained segments, so the leader collects and trains again what the lost entries covered.
This is why the state records trained batches as sets of ranges rather than one offset per stream: the witness may be the only holder
of a range in the middle of a stream, and the batches after it need not wait.

**The first start needs every member.** Two empty disks and one absent node look like a new cluster, and the returning node would
then discard the only real state as diverged.

## What went wrong

- The gate dropped appends from a leader below the node's raised term. That leader never learned of the higher term, and the node never
  joined: one of the first three test clusters hung. Ratis now sees such appends and rejects them itself.
- Failing the vote requests of a gated node ended Ratis's short first election timeout, and a first start took 5.5 to 7.5 s. Blocking
  them instead, letting one candidate go first, and raising no term when all members answer brought it to 0.5 to 1.5 s.
- A torn Raft log that ends before the snapshot made every later append fail with "gap between entries 12 and 5". The log is now
  purged up to the snapshot at start. `RecoveryTest` found this with a damaged open segment.
- A damaged `.md5` file of an older snapshot passed unnoticed at start, and then made every later snapshot fail, so the Raft log grew without
  bound. `bench faults` found it. The digests are now recomputed at start; a snapshot's own CRC decides whether it is intact.
- Reading Ratis's source showed four more hazards, handled without a failure having occurred: it shuts down after a pause of 60 s; it
  does not fsync a received snapshot; it retries a failed snapshot transfer without a delay; and its `ExitUtils` replaces the process's
  uncaught-exception handler.

## Limits

- Observations that only the witness holds reach a model when it returns, not within 30 s. That takes two failures of three.
- A candidate that is paused across another node's whole restart could win with that node's forgotten vote. The divergence check
  repairs the logs, but a version could repeat. No test covers this.
- The simulation models Raft's guarantees, so lost Raft entries are tested only by `RecoveryTest`'s fixed scenarios.

## A drained node that stayed the leader

`OperatorTest` failed once in CI: after a rolling restart, `drain` returned while the node still led. It
was not reproduced, so the cause is inferred from the code. The node tried one transfer, to the first
ready member and for 2 s, and ignored a failure; its reported status can also lag by a tick.

Waiting in the test would have hidden the same result from operators. Instead the command repeats its
request until the node reports that it does not lead, and each attempt picks a random ready successor.
`remove` likewise waits until the member is no longer listed. The test is unchanged, and passed in all
later runs of the whole suite, on 2 cores and at load averages above 200 too.
