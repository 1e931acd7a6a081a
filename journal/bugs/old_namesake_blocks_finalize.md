# An old namesake held up `upgrade --finalize`

- **Found by:** An independent test of [the fix that made it reachable](founder_id_taken_for_good.md), 4b748ff3.
- **How it showed:** A gateway of 0.5.0 had been started twice as `l3`. Finalizing said that the upgraded log node `l3` needed the new release.
- **Cause:** Records go by id and start number, and each role counts its own starts.
- **Fix:** 823423b6. A starting node has already found that no namesake answers. It now deletes the record of one of another role, and [fences](forgotten_old_node_rejoins.md) it if it is of an earlier release.
- **Test:** `FormatLevelTest.aNamesakeWithMoreStartsGivesWay`, which calls a new method and so cannot run without the fix. Only the reproduction on real processes shows that a start calls it.
- **Cost:** One more listing at the start of a node that has a namesake.

Putting the role in the key was not tried, since earlier releases go on writing keys without it.
