# Open: `log_drain_onto_full_spare_hangs`

Found by an independent test. No fix has been tried. [Its script](../testing/known-bugs/scripts/log_drain_onto_full_spare_hangs.py) shows it, and the finder's note follows.

Kind: hang. Promise: a drain is refused without a taker.
Trigger: `drain l1` when the only spare log node has had a full disk for 8 s.
Expected: 409, naming the disk. Got: no answer in 60 s. /admin/problems is empty, and /admin/topics says only `l4: fetching missing entries`.
Runs: 2 of 2; control holds. 0.5.0 has it too (1 of 1). Left over by 097637ca and f4e500de; journal/bug-full_spare_blocks_rebuild.md names it, and it had no script.
Cause (by reading): Admin.drain counts Member::usable, which ignores lowOnDisk. A drain that waits so does end once a spare with room starts (4.5 s, one run).
