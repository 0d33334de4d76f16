# USER18: the idle timeout ended a session that was sending rows

**Found by.** Independent testing of clients, views and access control.

**Symptom.** The second Execute of a portal got FATAL 25P03 in the middle of its rows.

**Cause.** A session became active only when it executed a statement, which a resumed portal, a Parse and a
Describe do not.

**Fix.** It is active from the first message of a request. Cost: none.

**Test.** `StaleCatalogTest.countsASessionAsActiveFromItsFirstMessage`.
