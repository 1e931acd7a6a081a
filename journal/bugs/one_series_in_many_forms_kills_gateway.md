# One series in many forms ended a gateway

Found by an independent test of 0.9.0. A remote write of 870 KB had 15,000 samples of one series, each with another empty label. The gateway exited, as its frame of 210 MB was over the limit of a message.

**Cause.** The parser gave a key the hash of its labels as they were sent, also when earlier rows shared that key. Rows were charged for it once, but a frame spells a key out once for each hash.

**Fix.** A key keeps its hash once a row has it. A second form that follows the first is then parsed in full each time.

**Test.** `KnownLabelsTest.aKeyIsChargedForOnceForEachHashByWhichAFrameWouldSpellItOut`.
