# USER12: a view over a new table failed on other planners for up to 30 s

**Found by.** Independent testing of clients, views and access control.

**Symptom.** A committed view got 42P01 on a planner that had not discovered its table, while a query of the
table worked at once.

**Cause.** An unknown name triggered a discovery only of the backends that the client's text mentioned.

**Fix.** `SessionAnalysis.findMentionedBackends` follows the definitions of the views that the text mentions.
Cost: a failed analysis scans the names of all views; not measured.

**Test.** `StaleCatalogTest.discoversATableThatOnlyAViewNames`.
