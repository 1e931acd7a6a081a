# A stale marker at the finalize ended a series that the other replica went on with

**Found by** an independent test of [7de4e273](pair_counted_twice_in_upgrade.md). a's marker was stored before `--finalize` and b's next sample after. The series had no value for 7 s.

**Cause.** The claimed copies' markers were judged with neither marked nor unclaimed points in sight, so b seemed dead. By reading, before claims every marker of that stretch showed until the next sample.

**Fix** (1becb845). A replica's claimed and marked points are [one copy](pair_claim_hides_correction.md), and markers are judged once, beside all else. It has no cost of its own.

**Test.** `PairReadsTest.aStaleMarkerEndsNothingThatGoesOnInAnotherForm` failed without it, also where b goes on through an old gateway. The script holds with and without its control.
