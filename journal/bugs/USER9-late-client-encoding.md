# USER9: `SET client_encoding` took effect only after the request

**Found by.** Independent testing of clients, views and access control.

**Symptom.** `SET client_encoding = 'LATIN1'; COPY ...` in one request sent UTF-8.

**Cause.** `CommandProcessor` set the encoding of its reader and writer only before ReadyForQuery.

**Fix.** It also sets them after each statement has run, before that statement's rows are sent. Cost: none.

**Test.** `TransactionStateTest.appliesTheEncodingToTheRestOfARequest`.
