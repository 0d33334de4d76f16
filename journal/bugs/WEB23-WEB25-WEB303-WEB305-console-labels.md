# WEB23 to WEB25, WEB303 to WEB305: misleading labels and counts in the console

**Found by.** Independent testing of the console in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| WEB23: the past rate lost a dead planner's traffic | Each planner keeps only its own history | The page names the planners that the charts cover. Replicating the history would be a new feature |
| WEB24: changes of speed displaced a table's growth within 8 minutes | One list of 200 events | One list per kind. Nothing links a growth to the plans that it changed |
| WEB25: "Plan of the latest run" opened the busiest planner's | It used the history of the curve | It uses the history with the latest run |
| WEB25, WEB305: a reload lost the search, which also filtered the other page; Back lost the scroll position | One input for both pages, and content that arrives after the browser has restored the position | A stored search per page, and a position per history entry |
| WEB303: a 503 was reported as no answer | Only 401 and 403 counted as answers | Every response does |
| WEB304: `$1` had two meanings, and a sent column had the type `DECIMAL(1,0)[]` | A statement is shown before its values are bound, and numbers its own parameters | The page says so; the statement as sent is not kept |
| WEB305: one plan change counted once per planner | A sum over planners that follow one model | Their maximum |
| WEB305: Cancel started off screen at 480 px | It was the last column | It is the first |

**Tests.** `DriftHistoryTest`, and `ClientTest.showsTheConsoleInABrowser` for the search, the scroll position, the 503 and the button. The two notes, the link and the count have no test.
