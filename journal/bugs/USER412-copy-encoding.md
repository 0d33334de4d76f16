# USER412: COPY refuses the client's own encoding

**Found by.** Independent testing of the manual.

**Symptom.** Under `client_encoding = WIN1252`, each `ENCODING` option gets "a COPY encoding other than the client_encoding UTF8 is not supported".

**Cause.** `SessionStatement.copyQuery` refused the option for every client encoding but UTF8, with a fixed message.

**Fix.** `COPY` writes in the encoding that the option names, whatever the client's is. Its header and its `NULL` text replaced an untranslatable character by `?`; they now raise 22P05, like values.

**Test.** `SessionScriptTest.copiesInTheNamedEncoding` compares the bytes with PostgreSQL's.
