# Open: a founder's drain returns after a split's put that failed but landed

**Found by** an independent test of [3dc3161d](drained_founders_block_split.md) and [c6ad83f2](drain_waits_for_finished_split.md), which left it. No data is at risk.

**How it shows.** The store makes a split's put, loses the answer and is down for some seconds. The split gets 503. The drains of two spares return 200, and they are stopped.
The controller then reads settings with a topic that names both. The split does not end, a healthy log node is unready, and `forget` gets 409. Flushes work, and `/admin/problems` says to start the spares again.
[The script](../../testing/known-bugs/scripts/drain_returns_beside_unanswered_split.py) shows it.

**Cause.** `Splitter.begin` drops its proposed founders on any reply, also on one whose outcome is unknown. The layout shows the topic only at the next read of the settings, up to 10 s after the store is back.

**Why it stays.** No fix was tried. These were weighed by reading:

| Keep the founders until | Against it |
| --- | --- |
| The settings are next read | The put can land later still. Every split proposes founders, so drains would wait out a store outage for one that needs no topic |
| They have a later version | If the put never landed, none need come, and the drain hangs |

A whole fix keeps them only if the change added a topic, and writes a version that shuts out the put once the store is back.
