# Deltas of round lengths replace each other

**Open.** Found by an independent test of the [fix for deltas](otlp_deltas_overwrite.md) (39ae50c4). Sixty intervals of 1 to 60 s that ended on a whole minute summed to 39.

**Cause.** The fix left alone every length that divided the end. It has been taken out, so this is now one case of that bug.
