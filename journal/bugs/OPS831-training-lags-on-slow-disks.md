# OPS831, COPY932: on slow disks, observations stay untrained for over 30 s (open)

**Found by.** A rerun of [HIST720](HIST720-no-leader-on-slow-disks.md)'s case after its fix, and independent testing of that fix.

**Symptom.** Every query is answered, but the oldest untrained observation breaks promise 2. These phases ran on three planners of a loaded machine, with delayed syncs:

| Delay per sync, on all planners | Phase | Oldest untrained observation |
|---|---|---|
| 0 and 0.7 s | 60 s | 0.7 and 3.2 s |
| 1.5 s | 80 s | 67.7 s |
| 2.5 s | 80 s | 55.2 s |
| 3.5 s | 80 s | 73.7 s |

**Cause.** Not traced. By reading, a commit then takes about as long as `Trainer`'s fixed 6 s after which a leader yields, and each election takes several writes of the term. One member after another became `SLOW`.

**Not built.** Scaling the timeouts of stalls and proposals by the observed duration of an append.

**Test.** None yet, since no test delays syncs.
