# USER308: a request with a syntax error runs its earlier statements

**Found by.** Independent testing of accounts and clients.

**Symptom.** `DROP VIEW totals; COMMIT; CREATE VIEW totals AS SELEC 2` in one request drops the view. In PostgreSQL it has no effect.

**Cause.** `ClientSession.prepareScript` parsed each statement only when it runs.

**Fix.** All statements of such a request, and the queries in them, are parsed before the first runs. Only a syntax error ends the request there. The parser stops at a write or an unsupported construct, so a syntax error behind one in the same statement goes unnoticed: that statement fails in its turn.

**Cost.** The statements of such a request are parsed even if their templates are cached. This was not measured. A request of one statement is unchanged.

**Test.** `SessionScriptTest.runsEarlierStatementsUnlessALaterOneHasASyntaxError` compares each kind of statement with PostgreSQL.
