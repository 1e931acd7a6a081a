# OTLP resources that differ in spelling or type share a series

**No point is lost since 0.8.0,** by the same fix and within the same bound as for [OTLP's metric names](otlp_metric_names_merge.md). A region now keeps apart the series that differ in an attribute's key or type.
Earlier attempts had assumed that this needs a new label, which would move the row to another region. Adding to the metric's name does not. The script still fails, since it asks for both values under the plain name. That would need such a label, or a refusal before the region has seen the write. The rest describes 0.7.0 and earlier.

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
