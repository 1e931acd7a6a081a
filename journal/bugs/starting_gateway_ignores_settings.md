# A starting gateway parsed writes under default settings

Found by an independent test of the clients and connectors.

**How it showed.** A gateway restarted over a store that took 0.1 s a call. Both replicas of an HA pair were stored with their label, so a
sum tripled. Limits and retention were off for the same writes.

**Cause.** A gateway serves HTTP at once, and reads its settings in the background. A write was parsed on arrival, and only then waited
for the gateway to join.

**Fix** (d0fa025f). A write is parsed only under the [lease on the settings](cut_storage_drops_backfill.md). Until then it waits in the
parsers' queue, which is bounded, and gets 503 after 2 s. The lease is first given after the gateway has joined a controller, since no change
waits for a node that the controller has never heard of. The calls that show the lookback, the limits and the replica label answer 503
without it, where they showed defaults.

**A wrong first step.** The wait was first written into the lease. The architecture test refused it: deciding code may not block a thread.

**Test.** `StartingNodesTest` keeps a real gateway from reading its settings. Without the fix it stored a point beyond `max_future`. Its first version
let the settings through too soon, and the old code passed that part; it now waits until the write is parsed or answered.

**Cost.** A write to a gateway that cannot join is refused after 2 s, where it waited 4 s.
