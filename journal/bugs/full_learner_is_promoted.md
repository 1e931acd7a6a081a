# A full learner was promoted beside a spare with room

**Found by** reading, after [the fix of full spares](full_spare_blocks_rebuild.md), and then shown in a seeded test. It has no script.

**Cause.** When one of a pair dies, the survivor promotes any learner that answers its pre-vote. With one voter dead and one full, nothing commits, so the members can never change again.

**Fix** (be103f95). A learner with under two reserves free answers no pre-vote in the first 5 s without a leader. The survivor takes it for silent and looks for a spare, and only those with room answer. With no spare the learner is promoted as before, since it may have room enough.

**Test.** `FullDisksTest.aLearnerThatIsShortOfRoomIsPromotedOnlyIfThereIsNoSpare`. The case with a spare failed without the fix.

**Cost.** With a low learner and no spare, the topic is back about 4 s later. No message changed.

**What is left** (by reading). A spare that first answers after those 5 s comes too late.
