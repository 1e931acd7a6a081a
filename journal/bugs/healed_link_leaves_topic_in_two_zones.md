# A topic stayed in two zones after a link had healed

Found by an independent test of the fix for [spare_cut_from_leader_blocks_repair](spare_cut_from_leader_blocks_repair.md). No release had it.

**How it showed.** A minute after the leader's link to a zone's only log node had healed, two of three voters still shared a zone. No problem was listed.

**Cause.** The controller avoided a node that had been silent for five minutes, even where it would have gained a zone.

**Fix** (e2ca9bac). It tries that node again once the topic is whole.

**Test.** `CutLogNodeTest`.
