# Open: a staggered restart loses the placement

Found by an independent test of the controller in 0.7.0.

**How it showed.** Storage nodes came back 6 s apart, and the first was given every region.

**Cause.** The controller stops waiting for them after a lull of 3 s. That is the finder's reading.

**Test.** The script `staggered_restart_loses_placement`, which is expected to fail.

**Not yet tried.** It could wait longer while most leaders are missing, or send regions home.
