# Rare polls counted twice, unwarned, in a long export and in remote read

**Found by** an independent test of [the fix](upgraded_pair_counts_daily_polls_twice.md) that added the warning. 15,000 daily polls gave 30,000 rows of CSV over plain HTTP. 0.9.0 does the same.

**Cause.** A scan reports such polls as it ends, and by then a long export's headers have gone. Remote read's answer has no place for a warning.

**No answer is right for both histories.** A daily poll that two replicas take 40 minutes apart, and two events 40 minutes apart of which each replica missed one, are the same stored bytes. One has 30 points and the other 60. Only the declared interval tells them apart, and here it was declared wrongly.

**Fix.** A read that cannot carry the warning fails. A remote read gets 422, and an export's connection is broken before its end, as for any other failure. `rare_polls=accept` gives every sample, for senders whose events really are that rare. A remote read still answers if its hints name a function that a double does not falsify, such as `max_over_time` or `rate`, since Prometheus ends an alert whose read fails. Queries, short exports and `skerry export` still answer, with the warning.

**Cost.** One such series fails every long export and remote read that selects it, until the interval is declared or the parameter given. If it was rolled up meanwhile, only the parameter helps. A plain client sees a broken transfer, and no cause.

**Not chosen.** Searching first, which reads each pair twice in every export. An HTTP trailer, which few clients show.

**No fix.** A bucket from before format level 7 has no note and no longer has the copies. It is the same as one of a single sender's polls, so nothing can find it, and a refusal would have to take every old rollup of a cluster with a replica label.

**Test.** `PairCopiesTest.weeklyPollsThatAreDaysApartCountOnceWithADeclaredInterval`.
