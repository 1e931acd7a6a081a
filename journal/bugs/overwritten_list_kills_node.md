# A list of overwritten points killed a storage node

**Found by** an independent test. Every second of 260M samples had been corrected.

**Cause.** A merge kept 16 bytes for each run of overwritten points.

**Fix.** The lists get a quarter of the merge's heap. Other series are noted in a fixed set of hashes, and looked up when the merge reaches them. That costs a look-up in each input for each such series, so it is not the only way.

**Test.** `OverwrittenTest`.
