# `lone_replica_hidden_behind_balancer`

Found by an independent test. The finder's note follows.

- Kind: acknowledged samples of one sender do not show, also after the finalize. Brought by 1becb845: its parent holds in both modes.
- writing.md admits it only for a sender that "sends a series twice an interval". These send once an interval.
- Trigger: one sender with the replica label, behind a round-robin balancer over a 0.5.0 and a 0.6.0 gateway. It sends every 2.5 s with whole-second stamps, or (`--jitter`) every 15 s, stamped up to 3 s late.
- Expected: all. Got: 50 of 100 (2 of 2 runs), and 3,997 of 4,000 (1 of 1). Both controls hold. 0.5.0 alone was not run: it has no claims.
- A sweep of 1,000 samples each (one run, sent in bulk): in turn, 1.5 s with whole seconds hid 500; 1 s with 150 ms of jitter 3; 5 s with 1 s 2. A random balancer hid 0 to 2. One new gateway in three hid none.
- Cause: each half has a steady step of two intervals. Once a sample is over 10% of an interval off the middle, `Beats.areOfTwoSenders` says yes, and `fillsGap` drops it, even where the values differ.
- The new test misses it: it picks gateways only at random, with jitter of 2% or 93%.
- Fix: times alone cannot tell this from a pair. Let unclaimed points hide a claimed one only with more evidence, such as all of them coming from before any claim of the series was written. Else undo Beats: a doubled sample is better than a hidden one.
