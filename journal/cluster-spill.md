# Untrained observations beyond memory

## Problem

A node refused statements once it held 128 MB of untrained observations. If training hangs or falls behind on every member, each reaches that limit
and the cluster stops answering, although the observations are on disk and no statement needs a new model.

## Options

| Option | Verdict |
|---|---|
| A higher memory limit | Moves the outage, and takes heap from queries |
| Drop observations | Breaks P2 |
| Add the excess to the inherited batches, which the leader fetches from itself | Not run. A fetch appends each batch to the log again, and newer batches in memory overtake the older ones |
| A FIFO queue over the batch log (`BatchSpill`) | Chosen. It writes nothing |

The order matters on a single node. It starts despite a damaged batch if a later one of the same segment is trained, so training out of order would hide a loss.
Once anything is spilled, every new batch therefore queues behind it. The newest 8 MB stay in a buffer; without one, the queue would never become empty under load.
Followers reload too, for the same reason.

## Why it is safe

A spill changes where a node holds a batch, and not whether it does:

- A batch leaves memory only after its fsync, and the log deletes only trained batches. Acknowledgements still follow the fsync.
- The inventory includes the spilled batches. So a barrier waits for them, and the leader can fetch them.
- A leader with spilled batches counts as having work, so it yields if its disk hangs during a reload.
- No message or file changes.
- A node whose disk is stalled spills nothing: at the memory limit it stops acknowledging, as before.

**The disk is bounded.** A node refuses statements at 4 GB of spilled batches, or at the first one if less than 1 GB is free. It still stores those of other origins,
which stop at their own limits. A restart does not reset the bound, because the node acknowledges nothing until the backlog is trained.

## Checks

`SpillSimulationTest` runs 500 seeds of the general simulation with memory for 16 to 64 records. It also hangs every trainer of 1, 3 and 5 members until all refuse,
and then wipes a minority's disks. No invariant is violated. A planted disk that deletes a batch on its reload violates `DURABILITY`.
So does an inventory without the spilled batches, for 3 and 5 members.
`BatchSpillTest` commits 200 MB to real files while the trainer hangs, and checks the order of training.

## Cost

A member that restarts during a backlog waits for all of it, which can now be 32 times as long. P2's limit of 30 s does not hold while no member can train, as before.
