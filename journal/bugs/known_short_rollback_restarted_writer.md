# A short rollback went unseen though the gateway knew

Admitted in the manual, and shown on real processes by an independent test.

**How it showed.** All three log directories went back by a second, and the one storage node restarted. An export gave 200 without an acknowledged point, and no problem was listed.

**Cause.** The store's note of progress is up to 10 s old, and only the log's clients were asked. The gateway gave the 204, but a receipt named a region and a cut, of which the log keeps no record.

**Fix** (5aaa3db6). Every acknowledgement carries a `CommitPoint`, the term and index of its entry: receipts, answers to storage nodes, and their replies to gateways.
Both roles keep the last point of each of a topic's latest 16 terms. A log node lists the gateways as it starts, and its replicas summon them with the owners.
A log whose lineage has not passed through a point serves nothing, unless the topic has been forced since. The leader stores the point under `log/witnessed/`.
A gateway never calls the log, so a silent witness is asked again, after a quarter of the time that it has been silent.

**Test.** `GatewayWitnessTest`, with and without receipts, and with the gateway cut off for 5 and 60 s. All four cases fail without the fix.

**Cost.** About 8 bytes for each topic in a message of acknowledgements, and a map's update for each; not measured. A listing for each start of a log node, and one for each of its topics.
A gateway that is gone, or of 0.5.0, delays a topic by up to 1 s after all its voters have restarted. Log nodes now dial gateways that they have sent no receipt.

**Still unseen.** A rollback after which every witness has restarted, or for as long as all are silent. That looks just like a loss of power, which the cluster must survive.
A resend that a region's next leader acknowledges from its marks carries no point of its own.

**On the way.**
- The points first went into the note of progress. `SchemaTest` refused that, as a new field in a stored record, so they are empty objects, which need no format level.
- A topic that was forced while its nodes ran stayed blocked for up to a minute: the baseline excuses sightings, but only the members show the forced term. A blocked leader now reads them every 10 s.
- At first a refused append had a point too. That would have blocked the latest disks for a write that the old ones never took. It was found by reading, and `WitnessesTest` has the case.
- Two more listings at a new cluster's start shifted the simulator's schedule, and one seed of `FloodTest` failed: a move's target declined for lack of room. The code before does that in 1 of 30 seeds.
  A cluster with no topic born has no use for the listings, and without them the seed passes. The chance failure itself is not cured.
