# STR881: the sum over several slow templates refused ordinary reports

**Found by** independent testing of the overload fixes. No release had it.

**Symptom.** 30 clients with their own connections each ran ten look-ups, one of six reports of 2.5 s, and a pause. 160 of 423 reports got 53000, although nothing waited.

**Cause.** An extension of [the rule for slow templates](REV1-slow-template-fills-the-pool.md#several-slow-templates) counted the long statements of all templates together.
Long statements on half of the connections are the steady state of such clients.

**Fix.** The extension is removed. A pool that several slow templates have filled sends the same messages, so no further condition separates the two.

**Cost.** Several slow templates can fill a pool together again (HIST60).

**Test.** `TemplateAdmissionTest.admitsClientsThatRunDifferentReports`. Expected to fail: `SiteQueueTest.severalSlowTemplatesLeaveTheirPoolToTheOthers`.
