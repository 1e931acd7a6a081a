# A short query of a fast pair failed beside what 0.5.0 had stored

**Found by** an independent test of 1becb845, which brought it. A pair sampled at 500 Hz before the finalize, with one unclaimed point within 32 minutes. A query of one second got 422.

**Cause.** Any unclaimed point in reach made a read hold 32 minutes of both replicas on either side. Two more causes lay behind that one:

- A copy is sifted from the one stored series, so reading a margin held all of the series' points there, even where the copy had none.
- Each slice of a margin walked all of the series' rows in a buffer, to read them and again to order their writes. With the others mended, the query timed out after 30 s on a loaded machine.

**Fix** (963ad383, c65b7f2a). Only a correction widens the read, since [no other unclaimed point hides a claimed one](lone_replica_hidden_behind_balancer.md). `Margins.beside` leaves out the slices in which a copy has nothing.
A series with claims is cut into stretches of at most 8,192 points, and `RowOrder` notes once where each run of a buffer's rows starts. Flushes use both too.

**Tests.** `PairReadsTest.aShortReadOfAFastPairHoldsLittleBesideUnclaimedPoints` failed without the fix, and with only the first cause mended. `everyRangeShowsTheSamePointsBesideUnclaimedOnes` compares short reads with a whole one.
The script holds with and without its control. Only the script showed the timeout: a test that counted a scan's checks of its guard passed without c65b7f2a too, and was not kept.

**Cost.** Beside unclaimed points, the reach is looked through a second time, for corrections. That was not measured.

**What is left.** [A correction in reach](fast_pair_fails_query_beside_correction.md).
