# ADM30: a command wrote a users file that nothing could read

**Found by.** Independent testing of the operator's tools.

**Symptom.** A file with aliases grew to 4.2 MB in `user remove`. Planners rejected it, so the user kept access.

**Cause.** The writer expands aliases, and the reader had SnakeYAML's default limit of 3 million characters.

**Fix.** The limit is 16,777,216 characters, and a command that would exceed it fails before it touches the file.
Writing aliases was rejected, because a later edit of one user would then change others. Cost: not measured.

**Test.** `UserCommandTest.writesAReadableFileWhenAliasesExpand`.
