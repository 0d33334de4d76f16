# Sending a round to a bare majority

## Problem

At 1,200 queries/s, replication took almost half of the planners' CPU. Every round went to every member, although only a majority counts.

## Design

`RoundRouter` sends a round to the members that completed the last one, to the origin itself, and to the leader, which must train it anyway. From six members on, it
adds one spare per six. If the round takes twice the usual time, the others get it too. A slow member thus delays one round, and is left out until another is slower.

Members no longer see every batch, so heartbeats now carry the rates by which `RoundPacer` spaces rounds. Its spacing by statement latency is deleted; that gain had been within the noise.

## Measurements

Three planners, PostgreSQL and the driver on one VM, at 1,200 look-ups and joins per second. Six VMs ran both versions, three in each order. The figures are the CPU
of the network and disk threads in ms per query, over 15 s after 39 s of warm-up. They include the deletion of the latency term.

| VM | 8 cores | 4 cores | 4 cores | 4 cores | 4 cores | 4 cores |
|---|---|---|---|---|---|---|
| Every member | 1.37 | 0.69 | 0.89 | 0.81 | 0.90 | 0.85 |
| Bare majority | 1.15 | 0.60 | 0.74 | 0.74 | 0.75 | 0.73 |

That is 9 to 17% less, where the count of messages and syncs promised over a third. Probably faster and unspaced rounds are more numerous; rounds were not counted. Latency
differed in both directions.

## What is left

The network thread still takes 30% of the planners' samples, and its profile is flat: 23% in writing frames, 15% in CBOR, 14% in TLS (partly within the first) and 11% in waiting for events. So the
cost follows the number of rounds, and only spacing reduces that.

| Option | Why not |
|---|---|
| Sync on the network thread | It saved 15 to 28% [earlier](cluster-group-commit.md). But no fallback can leave a sync that hangs, and the node could then neither refuse statements nor report it |
| A binary format for appends | At most 15% of one thread, for one more format |

## A second profile

Three planners on 4-core VMs ran the peak mix. The network and disk threads took 0.56 ms per query at 1,200 queries/s and 0.28 at 2,400, of 2.9 and 2.0 in all; training took 0.04 and 0.03.
A commit's median wait was 6.5 to 7.5 ms, for a round trip of 2 ms and a sync of 0.3. CBOR was 22% of the network thread, and `write` with `fdatasync` 65% of the disk thread.

So appends and acknowledgements now have fixed layouts after all, which a peer accepts in its `Hello`. Segments are opened with `O_DSYNC`, and rounds are fully spaced from 3,000 queries/s instead of 5,000.
These changes were not compared with their predecessor, singly or together. The profile bounds the first at 0.07 ms per query.

## Behaviour at commit 4f668420

A planner sends its waiting observations as one batch: to the leader and the fastest members, and to the others only if
those are late. Above 1,500 queries/s in the cluster, planners space their batches to save CPU. From 3,000 queries/s, that
adds up to 4 ms + 0.2 ms per member to a query. The observations of a dead planner are trained while any copy survives,
and none is trained twice.

The same round trip keeps model versions from going backwards. Versions increase, but not always by one. A new version
plans queries once every reachable member has it, or after 3 s if one is slow.

A member is `SLOW` if an empty statement takes it over 50 ms plus three times the others' median. That lasts at least 15 s.
