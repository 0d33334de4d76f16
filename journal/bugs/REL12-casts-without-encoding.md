# REL12: a pushed cast counted bytes in a SQL_ASCII database

**Found by.** Independent testing of the relational connectors.

**Symptom.** `name::varchar(3)` of `日本語です` returned `日`.

**Cause.** Functions of text were kept in Shunter for an encoding other than UTF-8, but casts were not.

**Fix.** In such a database, a cast from or to a text type is pushed only if its target is `text`. Cost: less pushdown
there, not measured.

**Test.** `PostgresSetupTest.countsCharactersInCastsWithoutAnEncoding`.
