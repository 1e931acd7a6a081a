# One large plan made all other reads fail

**Found by.** An independent test of reads, on real processes.

**How it showed.** Beside a query with a plan of 35 MB, a read of one series got 503 through every gateway.

**Cause.** A storage node tested its 32 MiB for requests before it added the new one, so one could take all of it.

**Fix.** ce53adea. [Plans are bounded](large_plan_kills_gateway.md). A request over 64 KiB must also fit within the first three quarters, so several cannot do what one did.

**Test.** `ClusterReadTest.largeTasksLeaveRoomOnANodeForSmallOnes`. It fails without the fix.

**Cost.** A node holds three of the largest plans at once. Another is refused, and its gateway sends it again as it retries, until it gives up with 503.
