# 0.6.0 misread a restored erasure by replica

**Found by** an independent test. 0.7.0 restored a backup of level 3 with a tombstone by replica, and 0.6.0 then ran on it.

**Not fixed.** It needs a return to 0.6.0, and this release goes back only to 0.7.0, which reads such tombstones. The script upgrades straight from 0.6.0, and was not run.
