# A forced recovery drops a topic that began behind damage

Found by an independent test.

**How it showed.** The only surviving log disk had a bad byte in its newest journal file. A later split had added a topic, and all writes to that were dropped without a word.

**Cause.** `Remnants.settle` keeps a remnant only for a topic that the start has a log of.

**Fix** (dceda31f). Give such a topic an empty log that is not whole, in the term of its last entry. A new test, of a replica that moves in behind the damage, failed without that and passed with it.

**Cost.** None known. The script holds, with and without `--control`.
