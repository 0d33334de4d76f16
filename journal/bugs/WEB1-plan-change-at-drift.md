# WEB1: a plan change at a drift was not recorded

**Found by.** Independent testing of the console.

**Symptom.** After a table grew, a template's page said "The plan has not changed".

**Cause.** A table's new epoch gives the classes new ids, and plans were compared within one id.

**Fix.** A new class succeeds one of an earlier epoch: one with the same plan, or else the one that ran last. With
several classes this pairing is an estimate, because their buckets change with the epoch too. Cost: not measured.

**Test.** `TemplateHistoryTest.countsAPlanChangeAtTheDriftOfATable`.
