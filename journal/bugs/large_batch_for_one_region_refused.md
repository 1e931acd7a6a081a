# vmctl's batch got 413 when it all went to one region

**How it showed.** 200,000 samples of 400 series with long labels, in a body of 4 MB, were refused if they had one site.

**Cause.** Each row held its own copy of the key, and a resend spelled each out, so a region's share came to 100 MB.

**Fix** (a97cd2cf, 3bef5fec). Neighbouring rows share a key, and every sending numbers its keys. The key still counts for each row against the limit of 512 MiB,
which bounds the work of whatever reads every row's key.

**A wrong first try.** A shared key weighed nothing. A gateway bounds a stopped node's backlog by weight, and these rows took three times their weight in heap, so one node's backlog filled the gateway.
A shared key now weighs up to 32 bytes.

**Test.** `DecodedCostTest.aMigrationsBatchWithLongLabelsIsTakenByOneRegion`.
