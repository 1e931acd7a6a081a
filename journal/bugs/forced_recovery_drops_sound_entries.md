# One lost entry cost a region all its unflushed writes

Admitted in the manual, and shown on real processes by an independent test.

**How it showed.** One unflushed entry was damaged on all three log disks. After `force-recovery` the writes before and after it were gone too.

**Causes.**

1. The command sees only the store, so all that it could do was store a manifest that skipped the region's whole log.
2. Entries use numbers for series. A lost entry may have defined some, or started them again, and nothing in a later entry said which.
3. A regrouped file had one checksum for up to 32 KiB of entries, so one bad byte condemned its neighbours.

**Fix** (36216920).

- Before a forced topic serves, its leader stores a waiver with each region's last entry. A region's leader passes over an entry up to there once every replica says that it lacks it, and then
  flushes. A later entry is waited for, since no operator has given it up. Replicas say where a gap ends, so a long one takes one step.
- From format level 3 an entry names its numbering and the number of its first definition. A row is applied only if both of its numbers are known. A manifest taken in mid-numbering keeps the holes.
- A file of runs ends in a checksum for each entry, read only when a chunk fails. Replicas with different bad entries in one chunk now repair each other too.
- The controller passes over its own region's lost entry, with all after it up to the recovery, since those may name a node that only the lost one recorded. That used to take a restore.

**Tests.** `LostEntryTest` of the storage node and of the controller, `BaselineTest.theWaiverCovers…` and `RegroupTest.replicasThatEachLackADifferentEntryOfOneChunk…`. Each failed with its part of the fix
switched off. `KnownNumbersTest` has the numbering. The script holds.

**Cost.** An entry grows by 4 bytes, and by 1 to 4 more if it defines something: up to a fifth of a one-row entry. Regrouping takes a CRC and 4 bytes for each entry. Neither was measured. A forced topic waits for one
more put. An idle controller may ask the log for its region's state every few seconds.

**What is left.** Rows of a series that only the lost entry spelt out cannot be read by anyone. An entry of version 2, as written until the upgrade is finalized, is dropped from the gap until the numbers start again.
A chunk that 0.5.0 wrote is lost whole, and a damaged length takes the rest of its chunk.

**Wrong guesses.** We first meant to infer the numbers from the later entries, with no new format. That cannot be done: a lost entry that defined one text, and one that started again with three, leave the same
entries behind, which then mean other series. With the first two parts in place the script still failed, which is how the chunk came to light. Smaller chunks would have made each replay many reads.
