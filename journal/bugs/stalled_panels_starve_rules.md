# Unread answers kept rules from a gateway's memory

**Found by** an independent test of 0.7.0. A token of low priority sent 90 range queries and stopped reading. All eight of another token's urgent rules got 503.

**Cause.** A query keeps its memory while it waits for its client, for up to 30 s a chunk.

**Fix** (4d27547f). When memory is refused, `UnreadAnswers` breaks off answers that have waited a second in all for their clients, the least urgent and then the largest first. The refused query runs again.
A rule may do that to any read that is not more urgent. A small query of a dashboard may do it to a larger one. An export gives way only to a rule, and only if it alone holds enough.

**Not chosen.** A share for rules. It would be idle most of the time, and rules' own unread answers could fill it.

**Cost.** While memory is short, a slow client can lose its answer halfway.

**Test.** `QueryMemoryTest.aRuleGetsTheMemoryOfAnswersThatNobodyReads`, which fails without the fix, and `UnreadAnswersTest` for the order.

**Left.** Listings of series and labels do not run again, so they still get 503.
