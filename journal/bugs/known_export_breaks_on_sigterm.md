# SIGTERM to a storage node broke exports

**Open, and narrowed** to a region that takes over 30 s more to send. Admitted in the manual, and shown on real processes by an independent test.

**How it showed.** An export of 77 MiB broke off as soon as its storage node had handed over its regions.

**Cause.** The node exited once the controller released it. A gateway cannot ask again for a region of which it has passed on a part.

**Fix** (51e5485e). After the handover, each scan gives back the regions that it has not begun, which the gateway asks their new leaders for. The node exits once no region is half sent.
[The script](../../testing/known-bugs/scripts/known_export_breaks_on_sigterm.py) reads at 1 MiB/s and still shows the bug, at 34 MiB in place of 6. At 10 MiB/s it failed before and holds now.

**Test.** `ClusterReadTest.aNodeThatStopsFinishesTheRegionsThatItHasBegunAndNoOthers`, seen to fail without the fix.

**Cost.** A stop can take its whole 30 s while a slow export runs.

| To end it | Why not |
| --- | --- |
| Resume on the new leader, after the last series sent | The region would come from two snapshots, and could show half a batch. A line that is half written cannot be completed from another snapshot at all |
| Resume only if the new scan begins with the very same points | Sound, but any write to those series meanwhile still breaks the export. It needs a hash in each page. Not built |
| Stay for as long as the export takes | One slow client would hold up a rolling restart without end, and the systemd unit kills at 40 s. A gateway's own stop has the same 30 s |
