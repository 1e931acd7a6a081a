# One short key among long ones failed scans

**Found by** an independent test of the write path and storage nodes. With 24,000 keys of 4,000 bytes in two files, one short key that sorted first made `count()` and the export get 422.

**Cause.** `KeyBatches` took the number of keys in a batch from the length of the first key.

**Fix** (c683c5a9). That is now only a first guess. A batch whose keys pass twice its bytes is begun again with half as many, and the share grows back when batches are light. A buffer's keys are sorted as soon as one batch proves too few.

**Test.** `AwkwardReadsTest.shortKeysAmongLongOnesDoNotSizeTheBatches` failed without the fix.

**Cost.** A few repeated batches where lengths change. Measuring every key first was ruled out, since all scans would decode their keys twice.
