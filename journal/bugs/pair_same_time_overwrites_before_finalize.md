Superseded: it no longer arises, since [no node runs beside 0.5.0](../old-releases.md).

# Open: before the finalize, one replica's sample replaces the other's of the same time

**Found by** an independent test of [7de4e273](pair_counted_twice_in_upgrade.md). a sent `up` 1 and b sent 0 with the same timestamps, as two vmagents do unasked. Reads showed 0, ten times of ten. 0.5.0 and a finalized cluster show 1.

**Cause.** Below format level 3 both values go under the one unmarked key, and the claim holds neither. By reading, it was there before 7de4e273 too, since [e830f3ce](../ha-pairs-at-read-time.md): a gateway then only took the label off.

**Attempt.** A claim's text repeated its sample's tag and number, in up to 15 bytes. A read took each replica's value from its standing claims, and [the order of writes](pair_claim_hides_correction.md) still told a correction.
The script held with and without its control. So did those for corrections, markers and backlogs in an upgrade, and a run through a rollback. It was dropped as not shown to be safe:

- `PairReadsTest`, which takes a minute, had not ended when its run was stopped after 200 s. In a second run, one look at its stack found it in the short reads of a 100 Hz pair, working out the order of claims in a buffer. Why the texts slow that was not found.
- A claim's value grows from 1 byte to as many as 17. But for OTLP, a request's size is checked against the limit of a log entry before claims are added, and what happens past that limit was not tried.
- Two texts of the same time would still share one place.

A fix is possible. It needs that check moved, and the cost in store and reads measured. A cheaper one may be for a flush to move a value into its claim only where another replica's has replaced it.

A second look found nothing small and safe, and built nothing. Storing one replica a nanosecond later would keep both values, but a correction would then miss its sample, and 0.5.0 would show two samples in one millisecond.
The slow tests of the attempt may have come from [a buffer's quadratic look-ups](fast_pair_fails_query_in_upgrade.md), which c65b7f2a mended. That was not checked.

**What users can do.** Finalize soon, or stop one replica's remote write until then.
