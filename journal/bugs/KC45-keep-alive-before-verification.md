# KC45: a planner sent keep-alives to a local user whom it had not yet verified

**Found by** a failure of `PeerUserTest` on an overloaded machine, where the look-up of the peer's user took over 2 s.

**Cause.** The idle timer began with the connection. The keep-alive is an empty frame, so it revealed nothing.

**Fix.** `Transport` sends none before the verification has succeeded. It costs nothing.

**Test.** `PeerUserTest.neitherAnswersNorGreetsAnotherUser`, which fails without the fix only if the look-up is that slow.
