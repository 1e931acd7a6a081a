# `status/tsdb` lost metrics with long names

**Found by.** An independent test of deletes, rules and read routes, on real processes at d00ab12f. 0.5.0 has it too.

**How it showed.** Of 8,000 metrics of 60 characters, 4,530 were listed, many with low counts. The manual promised exact counts up to 10,000.

**Cause.** A `Tally` was also full at 384 KiB of text, a size that was chosen for its use as a batch of keys. It then forgot three quarters. And values were counted for the first 2,048 label names only.

**Fix.** 0b8f5e36. The batch has its own bound. A tally holds 16 MiB, which is 10,000 labels of 1.6 KB each, and values are counted for 10,000 label names.

A bound on the bytes has to stay: a node sends three tallies in one message of at most 128 MiB, and the endpoint is most needed when a label has millions of values. The manual now states both bounds.

**Test.** `CardinalityTest.countsTenThousandLongNamesExactly`, which fails without the fix.

**Cost.** With very many long labels the call takes more memory, which is charged to its query. Nodes of earlier releases still forget early.
