# Deltas of several workers replaced each other

This describes 0.8.0. See [what 0.9.0 does](../otlp-names-as-sent.md).

Found by an independent test of the manual's caveats. Four workers without `service.instance.id` each sent a delta of 10, with one end and different starts. The sum was 10.

**Cause.** A delta was stored at its end, and the last write wins.

**Still open.** Such senders break OpenTelemetry's rule of one writer for a series, and an instance id cures it.

**What failed.** 39ae50c4 moved such a delta back by its length modulo 999,983 ns, unless it was a step of the clock. The script held. An independent test then found three faults, and it was taken out before its release:

- A lone sender's deltas [escaped exports, deletes and corrections](moved_delta_escapes_its_time.md) at their time.
- One that was [resent across the finalize](delta_resent_across_finalize_doubles.md) counted twice.
- [Intervals of round lengths](deltas_of_round_lengths_overwrite.md) still replaced each other.

**Not chosen.** A spelling for each start would make a series for each point. Refusing deltas without an instance would stop senders that have one writer.

**For workers that report the same interval, no fix exists.** With equal values their requests are equal byte for byte, and the sum must be 20 if they are two workers and 10 if one is a resend.

**Storing each delta's start does not decide it either.** Two histories send 10 for the ten seconds up to noon, and then 15 for the twenty seconds up to noon. If they are two workers, the sum is 25.
If one sender has sent a wider interval that includes the first, it is 15. OpenTelemetry's data model takes overlapping intervals of one series for a fault of the senders, and has a receiver drop the overlap.

**Within one request they are told.** A collector puts several workers' deltas into one batch. A replaced point was counted only if its value differed, so four deltas of 10 became 10 under a plain 200.
Now `partialSuccess` counts each replaced delta that is not zero. The test is `OtlpTest.aLostValueOrDeltaIsReportedHoweverFarApart`.

**Test.** The scripts `otlp_deltas_overwrite` and `otlp_deltas_of_one_step_overwrite`.
