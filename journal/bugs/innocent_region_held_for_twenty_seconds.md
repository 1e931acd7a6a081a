# Open: a region that is held by mistake can be unreadable for 20 s

Found by the simulator at d5fd3dca: seeds 91007018, 91008038 and 91011158 of `POISONED_REGION` fail `NoReadFails`, among 12,000 seeds of all scenarios. It was not tried on real processes.

**How it shows** (91008038, the only one that was read). Within 100 ms all four storage nodes die of one region. Another region loses two leaders in a row, and is held too. The node on which it is tried dies as well, so its next trial comes 20 s later.
That proves it harmless. Writes go on meanwhile, and its reads fail after 15 s.

**Why it is open.** A death during a trial is the only evidence that the controller has against a region, and the pause before the next trial is what protects the other nodes. No fix was built. The check and its seeds are unchanged.
