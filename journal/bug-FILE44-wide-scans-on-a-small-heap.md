# FILE44: wide Parquet scans get 53200 on a small heap (open)

**Found by** the work on FILE43, and by independent testing of its fix.

**Symptom.** On a 1 GB heap, a scan of 80 PyArrow text columns gets 53200 in some runs. So did 3 of 6 queries of a file with one page
of over 100 MB and 40 text columns, which 98c91eca answered.

**Cause.** Decoded pages count towards the query's memory, so that they cannot end the planner. Why one client's queries held about
470 MB together is not traced; runs of a race may overlap. No fix was attempted, and there is no test.
