# Open: `stuttering_heir_not_set_aside`

It was admitted or suspected, and shown on real processes by an independent test. No fix was built: [the measurements](../slow-nodes.md#what-a-lack-of-cpu-cannot-explain) show no line between its stops and the stalls of a healthy heir that is short of CPU, and setting those aside feeds the recovery with more replays. [Its script](../../testing/known-bugs/scripts/stuttering_heir_not_set_aside.py) says:

A storage node that stutters while it takes over a dead node's region is not set aside until that is done, or 30 s have passed.

Promised (P8): a stuttering storage node is set aside within 10 s.
Happens: the controller excuses it, and writes to the regions that it already led wait for it all that time.
To make the takeover last whatever the machine's speed, the store holds back reads of that one region's manifests.
In the control the store does not, and the same node begins to stutter once the takeover is done.
