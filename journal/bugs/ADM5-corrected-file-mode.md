# ADM5: a corrected file mode was never noticed

**Found by.** Independent testing of the operator's tools.

**Symptom.** The users file arrived unreadable, and its mode was corrected 2 s later. A removed user kept
access indefinitely.

**Cause.** A change was detected by inode, modification time and size, which `chmod` and `chown` leave
unchanged. Only a reload that a backend had rejected was retried.

**Fix.** `FileWatcher` also compares `ctime`, and retries every failed load after 15 s. This covers the
configuration and secret files too. Cost: an invalid file is logged every 15 s.

**Test.** `ReloadTest.noticesARepairThatChangesOnlyTheStatusTime`.
