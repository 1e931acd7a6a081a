# Open: a renamed series' line is refused within its retention

Found by an independent test of the promises. 0.7.0 has it too. With a day's retention for `grid_power_max`, `grid_power_max::grid` kept a three-day-old point, but the line that corrected it got 400. Nothing acknowledged is lost.

**Cause.** A gateway judges retention by the name as sent. The region renames a series only after the write is acknowledged.

**Not chosen.** Taking a line if either of its names would keep it. Late lines of series that are not renamed, which is nearly all, would then get 204 and never show.

**Test.** The script `renamed_series_refused_within_retention`.

**Left to try.** The gateway could ask the region's leader before it refuses such a line.
