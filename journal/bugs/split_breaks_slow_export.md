# A split broke a slow export

Found by an independent test of exports in 0.7.0.

**How it showed.** An export of uncached files broke off after its region had split and the first child had moved.

**Cause.** A node reminded only the last leader that it knew of its readers' region. A retired parent has none, and its folder is swept by the leader of its first child.
A test of the same mistake showed that two plain moves broke an export too: the third leader was never told, and the second dropped reminders for a region that it no longer had, though it still had the files queued.

**Fix.** At each reminder the node asks the log who leads the region, and who sweeps each folder that the readers need. It reminds all whom it has learned of while the region has had readers.

**Test.** `SlowReaderTest`, in the simulator. Both cases failed without the fix.

**Cost.** A call to the log every quarter of `--deletion-delay`, for each region that then has a reader and whose files another node may delete.

**Left, by reading.** A node that leads the region only between two reminders, and merges its files in that time, is not learned of. The export then fails with an error.
