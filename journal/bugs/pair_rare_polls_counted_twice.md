Fixed in 0.9.0, with [the fixed rank](../rank-of-copies.md).

# Daily polls count twice unless their interval is declared

**Found by** an independent test. 30 polls, 40 minutes apart, added up to 60.

**Two histories.** For 30 days a has a sample at 00:00, and b at 00:40. Either each polls a meter once a day, and the sum is 30. Or they scrape every 90 s, b 60 s after a, a target that is up for ten seconds at 00:00 and at 00:40.
A day is a whole number of scrapes, so each always meets the same one of the two, and the sum is 60. The stored points are the same however far a read looks. Only a declared interval tells.

**Set aside on paper.** A default reach of a day would hide such events up to 12 hours apart, open a day's files for every rule on a pair, and keep a day out of the cache. Widening only for lone samples is 0.6.0's way, which [every new series set off](pair_days_apart_counted_twice.md). Nothing was built.
