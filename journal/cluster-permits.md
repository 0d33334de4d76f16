# Exploration permits

## Problem

The budget must hold for the whole cluster over every interval, through changes of leader, without comparing clocks. A new cluster should run
about 60 short experiments a second at once, and a two-second query must still get its turn.

## Buckets

Superseded by [bounded-probes](bounded-probes.md) as to probes, which need no query token.

| Option | Problem |
|---|---|
| A share of the budget per node | With 48 nodes, no bucket fits a long experiment, unless the total burst is 48 times larger |
| One bucket; grant if it covers the request | Short experiments keep it near zero, so a long one never fits |
| One bucket that may go into debt | Fair, but each new leader could add one more debt, so the bound fails under repeated elections |
| One bucket of twice the longest experiment; grant only while it covers the longest | Chosen: as fair as debt, and "empty" is really empty |

The capacity includes outstanding reservations. Otherwise the bucket refills while an experiment runs, and a refund on top of that lets an
interval exceed the declared burst.

Query tokens accrue when the leader receives a batch, not when it trains: training would add them in bursts, up to seconds late. Records of
shadow runs earn none, or experiments would pay for further experiments.

## Changes of leader

The leader commits a lease of 5 s every 2 s, with a horizon of the lease plus the longest experiment. It measures the lease from before the
proposal; every other node measures the horizon from after the commit, plus 5% for clock rates. An absolute expiry in the log would have needed
synchronized clocks. A cluster that has never had a lease starts with full buckets, and a leader that is elected again without another's lease in
between keeps its own.

Renewing only on demand would let an idle cluster stop writing, but the first request after each idle period would be denied, and overnight
probes are exactly such requests. The cost of renewing is two small entries every 2 s.

## Evidence

`PermitLedgerTest`: at 1,200 queries/s and a share of 5%, 655 to 660 short experiments in the first 10 s; a two-second experiment is granted while
short ones exhaust the bucket. The simulation checks the busy time of every interval between two experiments, and catches a successor that keeps
full buckets in 708 of 1,000 seeds. With 48 planners on separate machines, a run of 88,344 queries was granted 4,145 permits, or 4.7%.

## Behaviour at commit 4f668420

An experiment reserves its whole timeout, and gets back what it did not use; one whose planner dies gets nothing back. A
bucket grants only while it could afford the longest experiment, so short experiments cannot starve a long one. A new
cluster starts with full buckets. A new leader grants nothing for 15 s, or until the longest permit of its predecessor has expired,
and then starts with empty ones.
