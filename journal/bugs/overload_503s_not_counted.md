# Open: writes that overload refuses are not counted

Found by an independent test of alerts in 0.7.0.

**How it showed.** 362 of 400 writes got 503, and the counter of refused writes stayed 0, so no alert fired.

**Cause.** Only writes that reach the gateway's loop are counted. That is the finder's reading.

**Test.** The script `overload_503s_not_counted`, which is expected to fail.

**Not yet tried.** Each 503 should be counted where it is answered.
