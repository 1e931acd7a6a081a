# Many cached panels stalled a storage node at a flush

Found by an independent test of the limits.

**How it showed.** A portal loaded each of 16,000 meters' graphs twice, beside live writes. At the next flush the leader's loop stalled for 16 s, and the healthy node was failed over.

**Cause.** To store the cached results, the loop asked each entry what had changed since its version, and each answer walked all later versions. It did so even for entries that would not fit. Taking in stored results did the same, only to learn whether the answer was known.

**Fix.** The entries are chosen by size first, and one pass over the versions gives all their differences. Whether a difference is known takes no walk. The script's write now waits 0.05 s.

**Left.** That one pass, and the sort of the region's refreshed entries, still run on the loop.

**Tests.** `ChangeLogTest` checks the pass against a model. The stall itself is shown only by the script, in `fixed/`, which takes minutes and so runs only at full size.

An independent check found by reading that the one pass covers the same versions as the former walks, in both directions. `ChangeLogTest` passed.
