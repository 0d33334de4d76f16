# HIST8: a hung file system under one lake stopped every planner

**Found by** independent fault testing of the cluster. With the mount stopped, no connection completed after 2 s, and `/ready` timed out.

**Cause.** `DirectoryStore` called the file system on virtual threads, and each blocked call kept its carrier.

**Fix.** `FileSystemCalls` runs them on up to 32 platform threads per backend. The caller waits with its cancellation and deadline, and gets
HV00N after 10 s without progress, or 3 s in a health check.

**Cost.** A change of threads per listing and read; not measured.

**Test.** `DirectoryStoreTest.endsEveryWaitForAHungFileSystem`.
