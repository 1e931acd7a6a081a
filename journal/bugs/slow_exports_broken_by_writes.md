# Writes break slow exports (open)

**Found by** an independent test of exports. 0.9.0 has it.

**How it showed.** Of 16 exports that were read at 250 KB a second beside 110 MB of writes, six to eight broke off.

**Cause.** An export pins the buffers that it began on, and the node ends it once flushed ones pass their allowance.

**Fix.** Only in part. Once readers hold a quarter of the write buffer, the node hurries the two oldest, and their gateways take the rest into a temporary file, as on SIGTERM. One or two of the 16 still broke in two runs on a busy machine: the node sent about 50 MB a second, and the exports that it had to finish grew faster. In a third run none broke. A rest that does not fit in the file breaks too.

**Tried.** Hurrying every such reader at once left four broken, since none ended in time, also with 512 MiB of query memory. Going on from the files that the buffers became was not built. It needs a cursor that can begin after a given series, in files that may have been merged with later writes.

**Cost.** Such exports use the temporary space that a stopping node needs too.

**Test.** `ClusterReadTest.aNodeThatNeedsItsMemoryDoesNotWaitForASlowClient`. The script stays among the known issues.

In an independent check's one run, all 16 exports were whole.
