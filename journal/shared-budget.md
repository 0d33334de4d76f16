# One budget for several publishers

## Problem

Every planner holds the copies of all backends, but each publisher selects only for its own. Each would fill the whole budget.
A publisher also receives the demand of all planners: 30,000 queries/s from 48 replicas.

## Options

| Option | Verdict |
|---|---|
| An equal share per backend | The backends' data differ by orders of magnitude |
| The leader divides the budget | A further role and further messages, and copies would depend on an election |
| Publishers exchange one price per byte | A whole table is indivisible, and competes with its own ranges. One number says neither |
| **Publishers exchange bids, and each solves the same knapsack** | Chosen. It reuses `Selection`, and needs no agreement |

Twice a second, a `BudgetClaim` goes over the backend's stream. It has each whole table, and the ranges merged into bids of up to 1/128 of the budget.

- A publisher **selects** with its own segments and candidates beside the others' bids.
- It **evicts** only while it exceeds both its share and what the others leave free. So a candidate that never loads displaces nothing.
- A load is announced when it starts. The sum can exceed the budget until the others have heard of it, and a planner's storage enforces its own limits meanwhile.
- Each publisher divides its own limit. The smallest of all was rejected, since one full disk would evict the cluster's copies.
- A new publisher credits adopted segments with its predecessor's last bid per byte, and at least with the time of their load.

In `SharedBudgetTest`, the shares of up to five publishers with equal views add up to the budget in all of 200 random cases.
With three publishers of five real engines and a budget of 7.5 MB, 17 readings over three minutes found at most 6.6 MB held.

## Demand

A replica sums its hits per segment. It sends a uniform sample of 64 misses per table and interval, each with its weight and at most 512 key ranges.
The store samples again, 256 per table and 100 ms, so a busy table no longer displaces the others' misses from one queue.

## What went wrong

- **Selecting within the computed share.** A share is half a second old, so a whole table that had grown by one row would no longer fit it. This was found by reasoning, and not built.
- **Shrinking all publishers by one factor when the heap is overfull** evicted both the winner's new table and the loser's. A test found it.
- **The predecessor's claim counted beside the adopted segments** until the first own claim, so they were evicted at once. A test found that too.
