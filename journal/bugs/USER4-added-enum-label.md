# USER4: a label added to an enum was refused, and broke prepared statements

**Found by.** Independent testing of clients, views and access control.

**Symptom.** After `ALTER TYPE ... ADD VALUE`, the label got 22P02 as a parameter, and prepared statements got
0A000 or 42883 at every execution.

**Cause.** The labels are part of `Type`. Bind converted with the statement's old type, outside the retry, and
a new analysis kept the old parameter types and compared result types with `equals`.

**Fix.** An enum parameter stays text until the execution, whose retry discovers the label.
`EnumTypes.updateLabels` replaces a statement's enum types by the current ones of the same OID. Cost: an
invalid label is reported at Execute instead of Bind.

**Test.** `PostgresSessionTest.followsALabelThatWasAddedToAnEnum`.
