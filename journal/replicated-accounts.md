# Accounts in the replicated catalog

## Problem

Each planner had its own users file, and inferred from the differences between its files whether a name still meant the same person. Planners then merged those
guesses by their clocks. Ten bugs stayed open (ADM17, 35, 39, 55, 92, 96, 100, 120, 121, 124), several of them caused by an earlier fix. A revocation in one file
also left the table readable on the other planners, and nothing reported that.

## Decision

Accounts, roles and LDAP groups are sections of the catalog, and records store an account's id. `AccountChange` is the one form of a change:
the commands build it, and it applies to a file or, through `AccountService.commitChange`, to the cluster.

| Question | Options | Choice |
|---|---|---|
| When a lagging planner learns of a revocation | A barrier before each statement adds a round to a majority. The barrier at its end exists already | At the end, with a new check of the grants if the catalog changed. The query could run before it was refused, which [a lease](bugs/ADM125-query-after-a-revocation.md) now prevents. A sign-in has its own barrier |
| How a command reaches the cluster | SQL needs a password, so a lost one would lock everyone out. A Unix socket in the data directory has a path limit of 108 bytes | The cluster port. A single node opens one on loopback, for its own user |
| The id of a file's entry | A random one would differ between planners until the import | Derived from `created_at` or the salted verifier, so sessions and records survive the import. `user add` draws a random one |
| Records with only a name | Rewriting covers views, but not the history files of all planners | One committed adoption per name, which outlives the account, so that a successor's `--adopt` gets nothing |
| A repeated import | Overwriting would let an old file undo a revocation | A three-way comparison with the digests of the previous import. Removals and conflicts are refused |
| The order of LDAP readings | Clocks, as before | A reading replaces only the entry that was committed before it began |
| A partial file | Watching for its writer failed when the writer died (ADM35) | Read only on request, and report an edit that is not loaded. The retry of a rejected file went too |
| The console without a majority | Refusing all of it hides the outage; serving all of it ignores revocations | Metrics and the list of nodes use the last known accounts; query data gets 503 |

## The upgrade

Until the import, a planner serves its file, and reads the removals that 38670cd3 recorded as one cutoff time per name. It merges nothing.
The import asks every member and takes the latest cutoff, so a planner's mistake refuses records instead of leaking them, and `user adopt` lifts that.
A single cutoff also refuses the views that an LDAP user created before their name was temporarily in the file; they need `user adopt`.

**Impossible before the import (ADM96):** a planner that did not see a name's removal has the same files as one whose account always existed. That account must keep
its views during the upgrade, so a hand-written or LDAP successor gets them too.

## Wrong guesses

- A planner with an empty disk was first to trust every name until the import, like one of 98c91eca. That is ADM120 again, so it trusts no record from before its directory.
- The three-way import skipped an unchanged role that a command had removed, and accepted a new user with it. Every planner would have failed to build its users. Reading the code found it.

## Cost

A query has no new round or backend statement. Three planners on an overloaded machine (load average about 60 on 32 cores), `pgbench` with one client, six alternating runs after 30 s of warm-up:

| | 38670cd3: median (range) | Now |
|---|---|---|
| `SELECT 1` | 0.35 ms (0.29 to 0.48) | 0.36 ms (0.32 to 0.44) |
| Sign-in | 5.4 ms (4.5 to 8.1) | 5.9 ms (4.7 to 8.3) |

Three earlier pairs, after only 9 s of warm-up, gave 0.26 to 0.34 ms against 0.34 to 0.40 ms for `SELECT 1`; that gap was not traced. The new build had other changes too.
One `user remove` took 1.5 s, the JVM's start included.

A rolling upgrade of three real planners, with one rollback and the import, failed none of 1,147 sign-ins that each read a view.
`RevocationTest` fails if either the check after the barrier or the barrier of a sign-in is removed. LDAP was tested only with UnboundID's server, so `objectGUID` has not been run.
