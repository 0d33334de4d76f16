# HIST1003: a planner with a hung disk refused statements after 5.3 to 5.5 s

**Found by.** Independent testing of the cluster under disk faults.

**Cause.** The detection of a hung disk takes up to 4.5 s. The failed statement then waited another second for the query history, on the same disk.

**Fix.** That of HIST311: the errors 57P03 and HV00N do not wait for the history. With all three disks hung, the latest refusal came after 4.3 s.

**Test.** `QueryArchiveTest`.
