# A large fleet's known series were refused after a gateway's restart

Found by an independent test of [the limit on replicas](import_copies_pass_series_limit.md), which caused it. No release has it.

**How it showed.** 1,500 sites each had a pair with replica names of its own, under a limit of 100 new series an hour. After a gateway's restart every write got 400, and 1,976 of its 3,000 points were left out.

**Cause.** A gateway keeps the names in memory, and learned only 1,024 an hour. Copies of the others counted as new series.

**Fix.** What marks a leak is many replicas for one series. So a replica whose series has brought fewer than four that day is free up to 16,384 an hour.

**Cost, and what is left.** A token that spreads new names over many series can then put 16,384 on one. A fleet with more names than that still pays for the rest after a restart, as the manual says. Leaders would have to know the stored copies to end that.

**Test.** `KnownReplicasTest`.
