# STR15: the MongoDB driver's buffer pool filled the heap

**Found by.** Independent testing of the fix of STR10.

**Symptom.** After 64 connections had looked up documents of 13 MB, an idle planner held 418 to 658 MB, and the next
load ended it with `OutOfMemoryError`.

**Cause.** The driver reads each reply into a buffer of a static pool, which keeps it for a minute, outside all limits.

**Fix.** `SocketTransport` gives the driver's socket streams unpooled buffers above 64 kB. The original case then left
8 MB of byte arrays. It uses the driver's internal API, since the only public alternative replaces the sockets with Netty.
A reply still counts as query memory only once it has arrived (KC15). Cost: an allocation per large reply; not measured.

**Test.** `MongoChangingCollectionsTest.leavesNoLargeReplyInTheDriversBufferPool`.
