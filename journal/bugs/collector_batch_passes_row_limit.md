# A collector's ordinary batch of histograms got 413

Found by an independent test of the clients, with the real collector too.

**How it showed.** 4,000 histograms from 20 Java services, half of a default batch, were dropped whole, though the body was 2 MiB.

**Cause.** Each bucket is a row with all of the resource's labels, and a request's rows were limited to 48 MiB.

**Fix** (62254091). What needs that limit is a log entry, so for OTLP it now bounds one region's share. All rows may take a third of
`--gateway-buffer`, 170 MiB by default. The request is still admitted whole. Taking it in pieces would have broken that, and under a token's
limit on points a later piece could be refused at each resend.

Three mistakes in the first version were found by sending four requests at the limit at once, and by reading:

| Mistake | Mended |
| --- | --- |
| The limit was at least 64 MiB. A `--small` gateway with a buffer of 64 MiB exited | d09ed637 |
| Shares were judged before replicas were marked, which can bring all rows to one region | 006a98cc |
| Marking copies the rows, in a buffer that doubled. A `--small` gateway with a replica label exited | 0bd11dba |

**Left.** A full batch still gets 413 with a small buffer, under three regions, or `--partition-by` labels that all of it shares. The manual
gives the collector's settings for those. A `--small` log node exited under four batches of 130 MiB. Those of 0.5.0 do so under entries of the
same size, which is `large_writes_kill_log_nodes`. Nodes of the default size took them.

**Tests.** `DecodedCostTest.aCollectorsBatchOfHistogramsIsTakenUnlessOneRegionWouldGetItAll` and `RegionShareTest`, which fail without the fix.
The two exits have no test in the build.

**Cost.** One request can hold over three times as much of a gateway's memory, so other large ones get 503 meanwhile.
