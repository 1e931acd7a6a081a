# An upgraded pair's daily polls counted twice, unwarned

**Found by** an independent test of HA pairs and the upgrade. 30 polls of 1 added up to 60.

**Cause.** The upgrade gives a cluster an interval of an hour. Within that reach, a poll 40 minutes after the other replica's [cannot be told](../ha-pairs-by-timestamps.md#rare-polls-are-declared) from one that the other missed.

**Fix.** A query warns if two replicas each show a sample that has no neighbour of its own within the interval. That also covers an interval that was declared too short. The scan says so with its cost, and its result is not cached, since it would come back without the warning. Declaring the interval mends all raw points.

**Not chosen.** A refusal would let one pair of rare events stop every query of the fleet. A question at the finalize would miss clusters whose polls come later.

**Cost.** One more pass over a pair's timestamps, which was not measured.

**Left.** Such polls still count twice until the interval is declared, and a bucket keeps both samples. [Exports and rollups](rare_polls_lose_warning_in_rollups.md) got the warning later, and [some reads](rare_polls_unwarned_in_long_export.md) have none.

**Test.** `PairCopiesTest.weeklyPollsThatAreDaysApartCountOnceWithADeclaredInterval`.

An independent check found the adapted script as strict: it only passes through 0.9.0. It judged a warning right here, since within the reach a daily poll looks like an event that the other replica missed.
