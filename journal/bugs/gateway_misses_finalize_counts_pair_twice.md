# A gateway that missed the end of an upgrade counted a pair twice

**Found by** an independent test. 10 scrapes counted as 20.

**Cause.** The gateway could not reach the store, and so stayed at format level 2. There nothing stored said whose a sample was.

**Fix** (7de4e273). [Claims](pair_counted_twice_in_upgrade.md) say so at that level, and that note has the tests and the cost. The script holds with and without its control.
