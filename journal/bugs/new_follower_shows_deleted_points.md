# A follower that had just restarted showed deleted points

Found by an independent test of files and reads.

**How it showed.** A delete was made while a follower loaded its manifest. For about a second after the 204, the follower showed the point.

**Cause.** A delete waited only for followers that already served. This one then counted as level by what the log had said before the load.

**Fix** (d0fa025f). As for a [follower that is cut off](known_follower_shows_deleted_points.md): it serves nothing while its manifest lacks a delete,
however it came to be behind. A deposed leader that is told to follow is held to the same rule.

**Test.** `CutOffNodesTest` restarts a follower over a store with slow manifests. It failed without the fix.

**Cost.** As there.
