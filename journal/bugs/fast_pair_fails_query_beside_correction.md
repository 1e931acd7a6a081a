Superseded by [one rule that goes by timestamps](../ha-pairs-by-timestamps.md).

# Open: a short query of a fast pair fails within 32 minutes of a correction

**Found by** the work on [the wider bug](fast_pair_fails_query_in_upgrade.md), as what is left of it. Its script corrects one sample of a 500 Hz pair
before the finalize. A query of one second, half an hour away, timed out after 30 s on a loaded machine (one run). The control holds. No answer is wrong.

**Cause.** A correction can hide the other replica's samples, so a point's shown neighbours may be any number of samples away, and the read holds the whole reach. It is [the same limit as for marked copies](fast_pair_fails_short_query.md)
beside a point with no label. By reading, it also holds within 32 minutes of the finalize, where samples of both forms meet.

**Set aside on paper.** Ignoring corrections beyond a few margins' width. After a gap, one correction can hide 128 samples from a reader of counters, so a short read would show other points than a long one.
