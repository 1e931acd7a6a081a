# A delete that waits out a lease runs twice if the controller changes

Fixed since: see [changes-run-once.md](../changes-run-once.md).

Open, in clusters with followers. **Found by** an independent test of [a362dca6](former_follower_shows_deleted_points.md), which brought it to all clusters and was undone.

**How it shows.** A storage node is down or forgotten, and 150 deletes come within 5 s. The listing calls them hidden while their callers still wait. The points are written anew, and the active controller is killed.
The audit then has 200 lines, and 50 of the new points are gone. They were sent before the deletes' answers. Three deletes of 901 selectors each are enough.

**Cause.** A repeated call is known only by the list of deletes, which keeps the latest 100 applied ones, or 64 Ki characters. A delete counts as applied 5 s before it is answered.

**Not built.** Counting a delete as applied only once the followers know of it. A new controller would have to begin that wait for the deletes that it inherits, and backups and purges go by the same count.

**Test.** The script of this name.
