# A forced recovery creates a new cluster

## Problem

A forced recovery began a *generation*, numbered from the operator's clock, and any node that heard of a higher one discarded its Raft state. So the coordinator of an abandoned
command could return days later, expel a healthy majority and revert its views ([CORE100](bugs/CORE100-abandoned-recovery-takes-effect.md)). The log now also holds accounts and inferred schemas.

## Options

| Option | Verdict |
|---|---|
| Ignore the views of removed nodes | Tried earlier. Each side can have removed the other, and both then serve for ever |
| A generation is provisional until it has committed something | A coordinator that is its only voter commits at once, and both sides can hold confirmed changes |
| The cluster of the command wins, and the old one refuses | CORE100 again, if the command was abandoned |
| Ids without an order; only a command discards state | Chosen |

## The rules

A `ClusterId` is the founding id with a random `RecoveryId`. Clusters of one founding id are *related*.

1. The coordinator makes the new cluster durable, and then calls each participant. The call names the participant's process and old cluster, and fails if it has found a majority since.
   Telling participants in advance to adopt the id when they hear of it would let them defect days later.
2. A node of a related cluster counts as unreachable. While it refuses statements, it offers every batch on its disk to that cluster's leader.
3. A node does not finish its recovery while a related cluster serves and none of its own peers has a majority. So a returning coordinator causes no outage.
   Its cluster commits that, or it would take over at the other one's next restart.
4. Two clusters with majorities both refuse statements. Each commits that, with a version above the other's. If the conflict ended with the other side's heartbeats, restarting one side would choose the other.
5. `keep` and `add` raise the version and the epoch above those of the nodes that they move, and then move them.
6. Only a node with an empty log moves by itself: to a cluster that serves, else one with a log, else one that lists it, else the one that has removed the other's members.

The clock still sets the first version, since an id orders nothing, and one backup can be restored twice ([CORE50](bugs/CORE50-repeated-restore.md)).

## Compatibility

The ids use the stored fields of the old cluster id and generation, so no data is migrated, and old and new members recognize each other. A new id has a negative generation number,
so that a node of 38670cd3 never yields to it. The commands refuse to move such a node.

## What needed a second thought

- **A paused node reports a majority for 4 s after it resumes,** because timeouts count ticks. One lone member would have stopped the new cluster. A removed node therefore counts as a rival only after
  6 s of such reports, and no conflict is committed sooner. The old cluster has not removed the new one's members, and refuses at once.
- **Process claims cannot be compared across clusters.** They contain epochs, so a dead process of the cluster with the higher epoch would have stopped the live one of the other for good. Claims are now merged only within a cluster.
  A moved process first kept its claim as used, and a dead predecessor stopped it in 2 of 6,000 simulated runs. It now counts as starting.
- **Rule 6 first applied only to a node that accepted no Raft entries yet.** In 3,000 simulated runs, the new cluster waited for ever in at least seven, for an empty spare node that followed the old one.
  Such a node now restarts its replication, and moves if its log is still empty then. At first it took its term along, which forced an election in the cluster that served (3 of 20,000 runs had equal terms in both).

Two faults showed only with real processes:

- `keep` ended the conflict while the last heartbeat of a moved node was still current, and a member committed the conflict again. A new view now restarts the 6 s.
- An upgraded node with an empty disk never joined a recovered cluster of 38670cd3, whose members send no view until a process has outbid its predecessor. It now takes the id from their heartbeats.

## Backups

A copied data directory cannot be told from a stopped cluster ([KC20](bugs/KC20-documented-losses.md)). A backup is now a snapshot file, which only `restore` turns into a data directory. It is read in chunks of 1 MB, since a message holds 32 MB.

## Limits

- Clusters that never meet both serve. Nothing can stop a majority that no message reaches. A paused majority served lower versions for 1.2 s after it resumed, until it had reconnected. See [CORE111](bugs/CORE111-abandoned-majority.md).
- If the new cluster is entirely down while the old majority resumes, rule 3 favors the old one. That state equals CORE100.
- A cluster with a member of 38670cd3 cannot commit a conflict, and refuses only while it hears the other one.
- Each cluster keeps its batches for the members that it has removed, until `forget`; see [CORE110](bugs/CORE110-batches-of-lost-members.md).
