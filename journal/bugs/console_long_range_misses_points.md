# A long range said "0 series" with no reason

Found by an independent test of the console in a browser.

**How it showed.** "Last week" found nothing of a metric with 14 minutes of points.

**Cause.** The graph has 300 steps, each with PromQL's lookback, so it looks at 5 minutes in every 34. The answer is PromQL's, and right; the page let it pass for an absence of data.

**Fix** (970801a0). After an empty answer, the page asks again with a lookback of one step. If that finds a series, it says so, and what to ask instead.

**Test.** `ConsoleQueryTest.saysWhenThePointsLieBetweenTheSteps`, seen to fail without the fix.

**Cost.** One more query after an empty answer over more than 25 hours. An answer that lacks only some short series is not explained.

**Wrong turns.** Always looking back a whole step was considered and dropped: the graph would differ from the same query anywhere else, and sums would count series that had ended.
