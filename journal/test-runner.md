# One JVM per test class, scheduled across modules

## Problem

`bin/test` took 27 to 70 minutes. Maven runs a module's tests before it compiles the dependents, so `cluster`, `server` and `system-tests`
ran in series, in one to four JVMs. The build itself takes 15 s.

## Options

| Option | Verdict |
|---|---|
| One Maven per module, with more Surefire forks | Not tried. Surefire cannot order classes or limit forks across modules, pin a fork to cores, or end a fork's detached servers |
| One Surefire run over all modules' classes | Not tried. The modules differ in classpath, heap and JUnit settings |
| JUnit's console launcher, one JVM per class, from one queue | Chosen. Each class has its own log, cores and process session, and frees its servers' memory when it ends |
| Engines shared between JVMs | Not built. Each class now starts its own, even those of `SharedFixtures`, and the target is within reach without coupling them |
| Injected clocks | Not built. `InferredQueriesTest` would gain most: 391 s, with 184 s of CPU. It is the lower bound of a run |

## Measurements

Both runs had 10 cores of a 32-core virtual machine whose other cores were busy, and five jobs at a time.

| Run | Elapsed | Sum of the jobs | CPU, sampled | Peak resident memory |
|---|---|---|---|---|
| System tests first, no exclusive cores, other tests beside it for 5 minutes | 21 min | about 6,000 s | about 7,500 s | 12 GB |
| Longest first, 8 exclusive classes, more tests, all engines installed on demand, 400 ports | 25 min | 6,348 s | 8,382 s | 11 GB |

Each run had one failure, and both were defects of the commit: a format error, and an aggregate that was no longer pushed.

A job averages 1.3 cores and the largest takes 5.9 GB, hence one job per 2 cores and 6 GB. Jobs share groups of four or more cores, not two each,
so that their threads still race. Exclusive cores cost throughput, since those classes hold a whole group for 640 s in all. They shortened `FaultHistoryTest` from 329 to 225 s.
Without them, `Neo4jWriterTest` failed once in four runs, with timeouts.

A process used to reserve 32 ports for each allocation, even of one port. It now fills its block first.
