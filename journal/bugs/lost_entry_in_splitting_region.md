# A splitting region with a lost entry stayed unreadable

Found by an independent test of the first fix for lost entries.

**How it showed.** A region was split while every replica lacked one of its entries. `force-recovery` named it and exited with 0, but the split never ended, and reads got 503.

**Cause.** The command mended only the layout's leaves, and a parent is none.

**Fix** (36216920). That mending is gone. Whoever leads a region, in any stage, passes over the entry itself, and the split then goes on. [The main account](forced_recovery_drops_sound_entries.md) has the design, the tests and the cost.

**The script** insisted on the words "loses all its unflushed writes", which are no longer true. With the new words, and with one forced recovery in place of two, it holds. No unit test has a split and a lost entry together.
