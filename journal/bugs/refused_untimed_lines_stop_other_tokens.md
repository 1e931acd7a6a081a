# Refused lines without timestamps stopped other tokens

Found by an independent test of 0.9.0. A token at its limit repeated 1,000 untimed lines of one series. With 99.9% of its requests refused, 15 of another token's 20 small writes got 503.

**Cause.** [Times are reserved](../untimed-lines.md) while a request is parsed, before anything can refuse it. Each refused request kept one of 100 shared lanes for a second.

**Fix.** A request that is refused gives its lanes back. Accepted ones could take them all too, so a token takes a further lane only while it holds under four times as many as are free. One token alone then gets 80 of the 100. Requests with over 1,000 untimed lines of one series [share one queue](long_untimed_runs_share_one_queue.md).

**Test.** `WriteEndpointsTest.aRefusedRequestGivesItsTimesBack` and `ArrivalTimesTest.aTokenThatFloodsLeavesLanesToAnother`.
