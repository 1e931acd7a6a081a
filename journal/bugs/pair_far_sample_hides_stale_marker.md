# A sample half an hour away hid a stale marker

**Found by** an independent test. A replica had been dead for 31.5 minutes when the other marked a series stale, and the marker never showed.

**Cause.** The dead one's last sample was within reach and the one before was not. Its interval was then unknown, and any distance passed for near.

**Fix** (5dbf69c4). The marker's own replica gives the interval in that case. The test and the cost are those of [the dead replica's bug](pair_death_hides_stale_marker.md). The script holds with and without its control.
