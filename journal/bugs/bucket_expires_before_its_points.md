# A bucket expired with its first point

Found by an independent test of 0.7.0.

**How it showed.** A reading 23 hours inside the period was missing, with no warning.

**Cause.** The first value is stored at the first point's time, so it expired first, and the reader then dropped the bucket.

**Fix.** For a bucket's columns, cutoffs and lapses are rounded down to its start (8c21691e).

**Test.** `WholeBucketsTest.aBucketExpiresAtItsEnd`, which fails without the fix.

**Cost.** A bucket's last point can show up to one resolution past the cutoff. A cluster with rollups judges expiry series by series in the files that the cutoff crosses.

**A trap.** A purge searched for any chunk before the cutoff. It would have found the spared bucket after each rewrite, so it now asks by stored key.

**What the fix broke.** An independent reading found that a rule's purge searched a file only once, when the cutoff passed its last point, and so left the spared bucket in the store.
It now waits for the bucket's end. `aRulesPurgeComesBackForABucketThatItSpared` fails without that.
