# Open: a delete before the finalize leaves part of a bucket

Found by an independent test of 8c21691e. A series that had lost all its points stayed listed, and a bucket of two readings kept one.

**Cause.** At format level 4 a delete means what it did in 0.7.0.

**Why it is open.** [Widening those deletes](../buckets-as-intervals.md) would make two releases disagree. Having merges drop first values that have no count was not built, since the count may be in another file.

**Until then.** Repeat the delete after the finalize.
