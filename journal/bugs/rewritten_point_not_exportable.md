# An often overwritten text could not be exported

**Found by** an independent test of the write path and storage nodes. One point of 126 KB, written 235 times into one buffer, got 422 until the next flush.

**Cause.** A buffer's read copied the text of every write, and dropping the losers left their text in the column. So the window's limit was doubled until the query's was passed.

**Fix** (c683c5a9). At its first string, a buffer's read chooses the last writes, and copies only those. Between files, a window frees the losers' text.

The same doubling met text that was deleted but not yet purged, whose weight shows with no point to halve the window at. Past the weight of the longest string, such a window is now halved by time.

**Tests.** `AwkwardReadsTest.overwrittenTextIsNotHeld`, in a buffer and over many files, and `deletedTextIsNotHeld` failed without the fix.

**Cost.** One more pass over the times of a buffered series with text.
