# A restore revives an erasure of which 0.8.0 kept no record

Open.

**Found by** the author of the fix, by reading, and shown by an independent test of the fix.

**How it showed.** 0.8.0 erased `_measurement="smart_meter" AND customer="jane"` after the points had expired. A restore brought them back, and asked nothing.

**Cause.** With an underscore in the measurement, no series was surely meant. 0.8.0 found none that was in doubt, answered 204, and stored nothing.

**Why it is open.** The store is the same as if the delete had never been sent, so no fix is possible.
A bucket `a/b/c` that meant the db `a/b` with the policy `c` does leave a line. Its digest spans two labels, which `Unmasker` cannot match. That case is known only from reading.

**Test.** The script `old_erasure_left_no_record`, which is expected to fail.
