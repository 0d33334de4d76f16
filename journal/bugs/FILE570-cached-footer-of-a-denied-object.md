# FILE570: a cached footer answered for an S3 object that may no longer be read

**Found by** independent testing of the lake. After a policy denied one object, `count(*)` still included its rows, and filters showed its maximum.

**Cause.** Footers are cached by version, which a policy does not change. A count or a pruned file needs no request.

**Fix.** A file whose footer alone supplies rows, as for `count(*)` or partition columns, gets a request for one byte, on statements and on copies. Concurrent queries share it (`FileRights`).
A statement that skips all its files checks a random one, so a revoked right on a table ends all its answers. A denial discards the file's footer, after which it prunes nothing.
The local files of Delta and Iceberg tables had the same fault, since their versions come from the log and `chmod` does not change them. Statements check them too.

**Cost.** `count(*)` on S3 sends one request per file instead of none, so it takes about as long as a scan of one small column. A look-up that matches no file sends one request.
Independent testing measured 3.5 s instead of 0.08 s for 2,000 files at 20 ms per request, and 6.9 s with eight clients (STR884). Any fewer requests would count a denied object again, so the cost stays.

**Open.** Beside readable files, the statistics of a denied object can still prune it, until a statement needs it. Such an answer is exact and has no row of that object, but its success shows that no row there matches.
The exact rule is a request for every pruned file. A look-up in 1,000 files would then send 1,000 requests instead of one, as many as without statistics. Delta and Iceberg prune by their logs, for which no right on the file is needed either.

**Test.** In `StoreFaultTest`: `answersNoCountFromTheFooterOfADeniedObject`, `prunesNoTableByTheFootersOfDeniedObjects` and `discardsTheFooterOfAnObjectOnceAReadIsDenied`; `LakeConformanceTest.servesNoCopyOfAFileThatIsDenied`.
Expected to fail: `StoreFaultTest.prunesNoDeniedObjectBesideAReadableOne`.
