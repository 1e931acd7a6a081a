# A forced recovery dropped all that followed damage in the newest journal file

Found by an independent test of 36216920. 0.5.0 has it too.

**How it showed.** Two log disks were lost, and the survivor had one bad byte in its newest segment. 10 of 200 points were left, and nothing said so.

**Cause.** A start stops at the first bad batch, since a Raft log has no gap. That is right while a peer has the rest.

**Fix** (dc3bbc4c). The start puts the entries of the sound batches behind the damage in `remnant-TOPIC`, which goes once the replica has recovered. In a forced recovery voters tell each other where their remnants end.
If one reaches beyond the best log, its holder adopts that log, copies the remnant's records by region, and installs a snapshot in a new term. The others wait, and then adopt that. The gaps are lost entries like any other, so the waiver covers them.

**Tests.** `SalvageTest`, whose forced cases failed with the fix switched off, and `SalvagedStateTest`. The script holds.

**Cost.** A new file and a new field of `RecoveryResponse`. It waits for `upgrade --finalize`, since a voter of 0.5.0 would not wait for the holder.

**What is left,** all from reading.
- The whole damaged batch is lost, and a damaged last batch still passes for a torn one. The command cannot name the loss, since it sees no disk.
- Only one voter's remnant is used.
- Checkpoints behind the damage are left to the baseline, and a claim in the damaged batch leaves its owner unknown. If the region has flushed since, its entries may then pass for another history's, and are given up as before. [A later fix](salvage_drops_writes_after_two_flushes_and_move.md) narrows that.
- A peer with gaps of its own, or with a conflicting uncommitted entry, fetches before it installs a snapshot. It stays in recovery until the region has flushed past the gap. Of two voters, force the topic again without it.

**Not taken.** A filler in place of the lost entries would give two logs different entries at one position. Mending one byte by the checksum would pass the script, and not help with a bad sector.

**A wrong guess.** The first test expected a gap where two disks were damaged at different places. One's log and the other's remnant had every entry.
