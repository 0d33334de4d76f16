# WEB2: the rate chart rewrote the past after a restart

**Found by.** Independent testing of the console.

**Symptom.** Under a steady 30 queries/s, the chart showed 20 for all times before a planner's restart.

**Cause.** The page summed the samples that existed, and a restarted planner has none for earlier times.

**Fix.** `TrafficHistory.mergeSamples` returns only the intervals that every included planner has. Cost: a restart
shortens the chart.

**Test.** `TrafficHistoryTest.omitsTheIntervalsBeforeAPlannersRestart`.
