# Writes that overload refused were not counted

Found by an independent test of alerts in 0.7.0.

**How it showed.** 362 of 400 writes got 503, and the counter of refused writes stayed 0, so no alert fired.

**Cause.** Outcomes were counted on the gateway's loop. A write can be refused before it gets there: for lack of memory for its body, by the parsers' queue, by the mailbox, for a lapsed settings lease, and by a token's limits.

**Fix.** All three outcomes are counted where the answer is worded, which each of those refusals passes. The loop no longer counts them.

**Cost.** A token's 503s for its own limit now count too, so `SkerryWritesRefused` can fire beside `SkerryTokenAtLimit`. Leaving them out was considered, but the alert says how many writes get 503, and a sender that gives up loses those lines as well.
A connection that is turned away before its path and token are known is not counted, since it is not known to be a write.

**Test.** `SlowClientsTest` compares the counter with the 503s that its clients got, and failed without the fix. The finder's script counted 343 of 343.
