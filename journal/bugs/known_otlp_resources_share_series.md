# OTLP resources that differ in spelling or type share a series

This describes 0.8.0. See [what 0.9.0 does](../otlp-names-as-sent.md).

**Still open.** A second fix (39ae50c4) renamed the series that differ in an attribute's key or type, and lost no point within the bound of a region's memory.
It also [renamed a sender that had only changed its spelling](otlp_sender_upgrade_renames_series.md), and was taken out before its release.

A fix was built (922bed33) and [taken out again](known_measurement_and_field_clash.md) (710e6340). Admitted in the manual, and shown on real processes by an independent test. `meter.id` and `meter_id`,
or 1 and "1", become one label, so the later point replaced the earlier. So did `req` and `req.total`, even within one request.

**Cause.** `OtlpAttributes` and `OtlpNames` name things as Prometheus does, which is not one to one, and the original is not stored.

**What was built.** Each point has a hash of how it was sent: its metric's name and unit, and the key, type, value and level of each
attribute, in any order. A gateway leaves out a point that it lately took with another hash, and counts it in `partialSuccess`.
A value may still replace a stale marker. A sender may change its spelling for later points, and its series goes on.

**What it left,** and why, is [as for line protocol](known_measurement_and_field_clash.md): another gateway, a restart or a
table that has turned over. Keeping the spelling in the labels would end nearly every stored series, since nearly every attribute has a dot.
The manual used to say that resources which differ never share a series, and now names this exception.

**Within one request** (08c1789d), a point that a later one replaces with another value is now counted in `partialSuccess`. That is where an SDK's `req` and `req.total` meet. Nothing that is stored changes, so no sound point is lost,
and spellings are not compared at all. Equal numbers and replaced stale markers are not counted. It sees only points within the same 4 MiB of parsed rows, and costs one look-up for each row.
Two cases of `OtlpTest` failed without it. Across requests the bug stands.

**Further apart in one request.** A request with over 4 MiB of rows now keeps two hashes of each data point, and counts those that a later one replaces whole. That costs it 28 to 42 bytes a point while it is parsed, and smaller requests nothing.
The test is `OtlpTest.aLostValueOrDeltaIsReportedHoweverFarApart`.

**No way of storing is right.** Two histories send the same two requests: 10 under `meter.id="1"`, and then 20 under `meter_id="1"`. If they are two meters, both values must stay. If one meter's collector has changed its spelling, its series must go on, with 20.
Why the sender cannot be told is [as for names](otlp_metric_names_merge.md).
