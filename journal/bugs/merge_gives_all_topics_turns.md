# A merge of log files made all topics flush at once

**Found by.** `TrimTest.topicsDoNotBeginTheirFirstFlushesTogether`, once larger records brought the first merge forward. No data was at risk.

**How it showed.** Three topics began their first flushes together, and 31 regions were asked at one moment.

**Cause.** Turns go by a region's age in bytes. A merge's inputs stay until every topic has left them, so its bytes counted twice, and the age leapt from 19% of the budget to 33%.

**Fix.** Turns are spaced by the bytes without those leftovers. The budget still counts them, and a region is due at once if they take it to 92%.

**Test.** That one, unchanged. Over 19 sizes of entry it failed for 7 before the larger records, for 18 with them, and for none now.

**Cost.** A bit for each topic in each file's description. A restart forgets those, so the ages are then as before.
