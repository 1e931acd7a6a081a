# Open: daily polls count twice unless their interval is declared

**Found by** an independent test. 30 polls, 40 minutes apart, added up to 60.

**Two histories.** Within the hour that a read sees, a has 00:00 and b 00:40. Either that is one daily poll, or they are two events, of which each replica got one. Only days of context tell, so this is a matter of cost.

**Set aside on paper.** A default reach of a day would hide such events up to 12 hours apart, open a day's files for every rule on a pair, and keep a day out of the cache. Widening only for lone samples is 0.6.0's way, which [every new series set off](pair_days_apart_counted_twice.md). Nothing was built.
