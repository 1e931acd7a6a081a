# Skew of over two intervals faked a counter's reset

**Found by** an independent tester of [e830f3ce](ha-pairs-at-read-time.md). Scrapes came every second, b's clock was 5 s ahead, and a missed one scrape. A rate of 1 read as 20,410.

**Cause.** b's sample filled the gap with a value from 5 s earlier. The check for that looked only two samples away.

**Fix** (0b6a381d). `ReplicaChoice.isSkewed` passes over a sample up to 2 minutes and 128 samples from the change of replica, on stronger evidence than the short check needs. The filling replica
was sending at the change and has not fallen since, so it saw no reset. And one replica, by rising alone, gets to the other's value. Either may supply that, so it works at the newest sample too.

**Test.** `PairReadsTest.clocksThatAreManyIntervalsApartFakeNoReset`, with skews of both signs up to 110 s. All six cases failed without the fix. The script holds with and without its control.

**Cost.** A read keeps 132 samples on either side of its range, where it kept four. The scrapes within the skew of a change have no time to show at, so up to that stretch is missing from a count. A rate is right.

**Some limit must stay.** Say a ends at 104, and b begins just after with 0, 1, 2 and so on. Either the target restarted, or b's clock is 105 intervals ahead. The samples are the same, and the right
answers differ, so b must have been sending at the change. If it was, and was far below a all along, either its clock is far ahead or it counts something else. Passing it over for longer than a
lookback would then make a live series vanish from alerts, which is why the limit is 2 minutes.

**A wrong guess.** The test first demanded every scrape but the missed one. But when a returns, b has not yet reached the scrapes just before, and they cannot show in order.
