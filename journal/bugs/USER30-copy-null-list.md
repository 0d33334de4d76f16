# USER30: `COPY ... (NULL (a, b))` wrote a NUL byte

**Found by** independent testing of the clients.

**Cause.** The parser joins a list option with NUL, and only `FORCE_QUOTE` split it again.

**Fix.** The list is a qualified name, `a.b`, as in PostgreSQL. Every other option refuses such a value. No cost.

**Test.** `PostgresSessionTest` compares the output with PostgreSQL's.
