# Two InfluxDB series with one joined name overwrite each other

**Open.** Admitted in the journal or the manual, and shown on real processes by an independent test. `grid_power max` and `grid power_max`, with
the same tags and time in two requests, both get 204, and one value is left.

**Cause.** Both are `grid_power_max`, and `Spellings` [looks within one request](reading-input.md#two-spellings-of-one-point) only.

No fix was built. Each line alone must keep its documented name, so only shared memory of the split can tell a clash from a correction.
The options are [those for OTLP](bug-known_otlp_resources_share_series.md). One more is to register each name's split with the
controller. That would refuse lines that never clash, and new names could not be checked while no controller is up.
