# ADM132: a hand-written account loses its views with a new password

**Symptom.** A hand-written account that was added between a planner's upgrade and the import lost its views and query history with a new password.
Neither `user import --adopt` nor `user adopt` returned them, and the import did not list them.

**Cause.** Its records store an id that is derived from its verifier, and an adoption covered only plain names.

| Option | Result |
|---|---|
| Store the plain name, with the time of its addition as a cutoff | Not built. Planners reload at different times, so one would refuse a view from another |
| Let an adoption cover every id of the name | Not built. A successor would get the records of an account that `user remove` has ended |
| Record each name's ids on each planner, and commit them with the adoption | Chosen. The account also keeps its records before the import |

`--adopt` ignores a member whose ids include one that another member saw removed. These ids have their own UUID version, so `user adopt` also finds them in the views
when no planner remembers them. An earlier id continues no session, so an adoption cannot restore an evicted one.

**Wrong guess.** An adopted id first took precedence over an account with that id. A successor whose entry a planner had loaded before `user adopt` would have lost its own views.

**Verdict:** the loss is fixed (`LateAccountTest`, `EarlierNamesTest`).

**Open:** planners of different releases refuse each other's views of such an account. An earlier release knows it only by its name, which does not distinguish it from
a predecessor. The upgrade's end and `user adopt` make all of them readable. Expected failure: `LateAccountTest.storesAnOwnerThatAnEarlierReleaseFinds`.
