# SIGTERM to a storage node broke exports

Admitted in the manual, and shown on real processes by an independent test. Fixed, except for a region whose rest does not fit in the gateway's temporary space, or cannot be sent there in the node's 30 s.

**How it showed.** An export of 77 MiB broke off as soon as its storage node had handed over its regions.

**Cause.** The node exited once the controller released it. A gateway cannot ask again for a region of which it has passed on a part.

**First fix** (51e5485e). After the handover, each scan gives back the regions that it has not begun, and the node exits once no region is half sent. But the rest went at the client's pace, so a client that needed over 30 s still lost its export.

**Second fix.** The node tells the gateway that it is stopping. The gateway fetches the rest of the begun regions at once, into a temporary file, and sends it on as the client reads.
Another node that is in the middle of a series is hurried too, since nothing can pass it. The export keeps its one snapshot of each region, whatever is written meanwhile.

**Tests.** In `ClusterReadTest`, `aNodeThatStopsFinishesTheRegionsThatItHasBegunAndNoOthers` and `aNodeThatStopsDoesNotWaitForASlowClient`. Each was seen to fail without its fix. `LongExportTest` takes the way through the file.

**Cost.** A new last field in `Working`. An export may use temporary space of four times `--query-memory`, and all exports twice that. The gateway and the storage node must both be of 0.8.0.

**Left.** Past that space the export goes on at its client's pace, and breaks when the node's time is up. The script `huge_export_breaks_on_sigterm` shows it with a small `--query-memory`.

| Not chosen | Why |
| --- | --- |
| Resume on the new leader, after the last series sent | The region would come from two snapshots, and could show half a batch. A line that is half written cannot be completed from another snapshot at all |
| Resume only if the new scan has the very same points for the series sent | Sound, but any write to those series meanwhile still breaks the export, and every export would pay for a hash of each series |
| Stay for as long as the export takes | One slow client would hold up a rolling restart without end, and the systemd unit kills at 40 s. A gateway's own stop has the same 30 s |
