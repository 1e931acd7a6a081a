# One token's long runs of untimed lines starved another's

It is what [the fix for refused lines](refused_untimed_lines_stop_other_tokens.md) left, and an independent test of that fix showed it. 0.9.0 has it too.

**How it showed.** One token repeated 200,000 untimed lines of one series. All ten requests of another, with 1,001 such lines, got 503.

**Cause.** Requests with over 1,000 queue for the same lanes, and are refused if that queue is 2 s long. The flood refilled it at once.

**Fix.** A token that has no request in the queue may join it up to 4 s ahead. None of the ten is refused. Such a request is answered up to 4 s later, when its times have passed.

**Open.** One request of over 250,000 such lines takes the queue past 4 s. Beside a flood of 500,000, 4 of 10 were refused, and beside one of a million, 19 of 20 (`longest_untimed_runs_refuse_other_token`).
A longer wait would outlast senders' timeouts, and their resends would be stored twice. Lanes of its own for each token would slow a lone sender. Neither was built.

**Test.** `ArrivalTimesTest.aTokenThatFloodsWithLongRunsLeavesAnotherItsTurn`.
