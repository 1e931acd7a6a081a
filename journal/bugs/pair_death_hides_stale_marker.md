# A dead replica's last sample hid the survivor's stale marker

**Found by** an independent test with two Prometheus servers. One machine died with a replica and a target on it. `sum` counted the dead target for the whole lookback: 200 for 100.

**Cause.** A replica with no later sample passed for one that goes on, if its last was within an interval and a half before the marker. That was meant for the live edge, and never expired.

**Fix** (5dbf69c4). Only a later sample holds a marker back (`Ends`). For an instant selector the marker takes effect when the other's next sample is overdue, an interval and a half after its last.
Ending the series at once was set aside: each scrape that one replica fails would make it vanish until the other's next arrives.

**Test.** `PairReadsTest.aSeriesEndsOnceTheOtherReplicaIsOverdue` failed with the old rule put back. The script holds with and without its control.

**Cost.** An export of the last moments can show a marker that the other replica's next sample then hides. PromQL can end a series up to an interval and a half after the marker that an export shows.
