# WEB20, WEB21: late growth and unstable join costs (open)

**Found by.** Independent testing of the console, on busy cores and without a script.

**Symptom.** Three of four triplings of a table raised their drift event after 117 to 284 s, with a row count 30 to 40% too low (WEB20). The backend with four times the join cost ranked first in 6 of 12 readings (WEB21).

**Cause.** One cause of WEB20 is known, though not proven to be that of those runs. A table without a physical row estimate is measured by at most 64 splits of its key range, and each distant cluster of keys takes about six.
With 9 clusters the estimate is 12% too low. With 27 it is about 60% too low, at a deviation of over 0.8 in the logarithm, so the trainer sees no drift. One cause of WEB21 is fixed: any drift made all of a site's summaries yield to the prior. The ranking was not measured again.

**Test.** `KeyDistributionTest.detectsAThirdTriplingInDistantKeyRanges` is expected to fail. `CostLearningTest` covers the fixed cause of WEB21.
