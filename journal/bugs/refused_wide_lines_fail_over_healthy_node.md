# Counting one write's new series got healthy nodes failed over

**Found by** an independent test of limits. 0.9.0 has it.

**How it showed.** A token with 100 new series an hour sent 1,700 lines of 3,844 fields. Both storage nodes were declared down in turn, another db's writes waited 10 s, and the request then stored 6.5M series.

**Cause.** The leader judged all fields in one turn of its loop, with a set of them all, and again after each read of the region. The stall outlasted the second for which rows wait for a new leader, so they passed unjudged.

**Fix.** Counting and learning go in slices of 32,768 look-ups, and the smallest job goes first. A pass skips the rows of a table that it must wait for. Past 524,288 new series it counts them in a Bloom filter, and a count that the gateway has given up on is dropped.

**Cost.** Such counts are up to a few percent low. Of three such senders at once, most requests get 503 in place of 400, since the leader cannot count them all in 1.5 s. The other db's slowest write took 0.2 s.

**Test.** `SeriesCensusTest.millionsOfFieldsAreCountedAndLearnedWhileOtherWritesAreAnswered`.
