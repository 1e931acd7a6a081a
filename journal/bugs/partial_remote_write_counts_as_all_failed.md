# Prometheus counted a partial remote write as wholly failed

Found by an independent test of the clients. One native histogram in each batch made all 1,680 stored samples count as failed.

**Cause.** Only remote write 2.0 got the headers that count what was written. Prometheus 3 reads them in 1.0 too, by its source.

**Fix.** A partial write of 1.0 has them. A success has none, or its skipped exemplars would count as failures. Prometheus 2 ignores them.

**Test.** `WriteEndpointsTest.remoteWrite1SaysWhatItStoredOnlyOfAPartialWrite`.
