# Training while links have failed

## Problem

A planner answers while it reaches a majority, but training needs a leader. [CORE52](bugs/CORE52-no-electable-member.md) was one way to have the first without the second. A record of five planners under
one-way partitions also had an unexplained stall of 45 s. Its logs were not kept, so its cause cannot be proved.

Random faults that stay in place (cut links, one-way links, crashes, pauses and restarts) reproduced such stalls at once. The earlier schedules had only split the cluster into two sides, and repaired it before checking.

| Runs with a serving member and no training for 30 s | 38670cd3 | Now |
|---|---|---|
| `LinkFaultSimulationTest`, 3 to 7 members (3 of 11 seeds draw fewer, and do nothing) | 101 of 600 seeds | 0 of 2,000 |
| `RandomLinkFaultTest`, five Ratis servers, on a busy machine | 4 of 24 | 0 of 72; in the same 24, the longest wait was 3.6 s |

The stalls that were read had two causes:

1. **CORE52.** The members with the longest logs reach no majority, and do not vote for the one that does.
2. **A leader that hears a majority, but is not heard by one.** It counted only incoming heartbeats, so it kept leading, and the followers that still heard it refused to vote. Nor did it yield as a stalled leader,
   since it did not hear a majority *of others*. One crash, one cut link and one one-way link suffice among five. This fits the record's faults.

## Options

| Option | Verdict |
|---|---|
| Refuse statements without a leader | Turns late training into an outage, and helps no answered statement |
| Copy the longer log to the member that reaches a majority | Ratis accepts entries only from a leader |
| Relay only Raft's calls | The admission needs heartbeats of both ends, and joins and batches must reach the leader too |
| Relay everything, and let relayed members count for statements | CORE52 returns at a distance: in a chain of four among seven, the inner ones serve and the outer ones have the logs |
| Relay everything but the statements' rounds; serve only with direct links | Chosen |

A serving node has direct links to a majority, so all of that majority reach one another through it, and the one with the longest log can win. One hop is therefore enough.
A leader now also counts only the peers that hear it.

A relayed message is a delayed one, which the protocol already tolerates. It names the incarnations of both ends, in place of the connection's process id. Heartbeats list only the links
that have failed. Without a failure nothing is relayed, and a statement sends no further message. A member of 38670cd3 reports no links, and gets no relayed message.
The median commit among three local nodes took 580, 642 and 520 µs before, and 556, 554 and 555 µs after, alternately on a busy machine.

## Found on the way

- **Large entries stalled a follower.** A full send queue dropped responses and relayed requests, and the leader then waited for a timeout of 170 s for 10 MB. In `LargeDefinitionsTest`
  the follower's log had one change of five. Such messages are no longer dropped, and a call fails as soon as its path does.
- **A key of over 50,000 bytes** exceeded the decoder's limit for field names, so its change failed after 15 s as if there were no majority. The limit is now that of an entry.
- **Several leaders in a row with hung trainers** took over 30 s among nine simulated members, at 6 s and an election each. A leader now transfers its leadership after 5 s of one training.
