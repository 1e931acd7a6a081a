# A forced recovery lost more than the damaged entry

**Found by.** The manual admitted it, from reading, and it had no script. Writing the scripts showed a worse case that nobody had listed: a damaged header.

**How it showed,** on real processes of 0.7.0. One bad byte in an entry and one in the index file's header cost 233 other points of 240 (`forced_recovery_loses_sound_neighbours`).
Three journals that were damaged in different places lost an entry that two of them had (`forced_recovery_uses_one_survivor`).

| Cause | Fix |
| --- | --- |
| A batch had one checksum, for every topic and region in it | Each record has a header. An entry of several appends follows a checksum for each |
| A damaged last batch passed for a torn one | A node records each commit within half a second, so a later batch follows. The sound records of a bad last batch are kept too |
| A file's header and slots were stored once. The newest header has every topic's state | A trailer repeats them. It leaves out uncommitted entries, which a start then reads from their segment |
| A damaged length took the rest of its chunk | The entries behind it are counted from the chunk's end |
| Only one voter's remnant was used | That voter fetches the others', and joins them by index |
| A voter with a gap of its own never took the salvaged log, so the topic could hang | In a forced recovery it installs a snapshot before it fetches |
| A salvage kept a record that had been refused for a gap, behind the next owner's. It also committed entries that the remnant had replaced | Both are dropped |
| The controller gave up every entry after a lost one (`lost_entry_takes_later_drain`) | It gives up that one, and placements on a node that only it recorded |

**Tests.** `DamagedByteTest` damages each byte of a disk in turn, and allows only the loss of the entry that holds it. `SalvageTest`, `SalvagedStateTest` and `NewestManifestTest.aLostEntryOfTheControllerSparesALaterDrain` have the rest.
Entries that a remnant has replaced are from reading, and have no test.

**Cost.** The first three start at level 5. They take 24 bytes for each record; about 35 more, and 5 bytes and a CRC for each append, where an entry has several; 12 bytes for each entry that is not regrouped; and one sync after a topic's last write. None of this was timed.

**Not chosen.** Trying every offset of a damaged chunk against every checksum would accept rubbish in about one of a hundred wholly damaged chunks. Counting from the end allows one comparison for each offset.
Looking for an entry's header backwards from its end would meet a writer's look-alike first.

**A test that passed by luck.** `TickTest.aLogThatAnswersLateIsStillSentBatches` failed, since the larger records filled its tiny log sooner, and a flush gives the log only a second to answer. It had failed with 22 of 30 other seeds before. It now has a log of the default size.

## Two later fixes

Both came from the scripts that the first fix left.

| Script | Cause | Fix |
| --- | --- | --- |
| `bad_sector_takes_whole_request` | An append was found by the checksums before its entry, so damage to those took all its appends | The checksums follow the entry too. One stretch of damage that reaches both copies has covered every append |
| `lost_claim_takes_earlier_writes` | Behind two gaps, nothing said which one held the claim, so the records between them might have been fenced | A leader judges each record against its whole log, uncommitted entries included, and logs zeros for one that will be refused. From level 5 the entry's tag says so, and a salvage trusts the rest |

**Wrong guesses.** We had written that one sector could hold all copies of the checksums and only part of the entry, which it cannot if they lie on both sides.
We had also written that the claim's two cases leave the same bytes. They did only because a leader went by its committed state when it blanked records.

**Tests.** `DamagedByteTest` puts runs of zeros, and a second bad byte, at every offset of a journal. All four cases failed before.

**Cost.** An entry of several appends takes about 40 more bytes, and 5 more for each append. A leader keeps a second copy of its topic's state. Neither was timed.

**Two cases of `TrimTest` failed** with the larger records. We first took that for luck and changed their entries' sizes, which was wrong and is undone. One showed [a bug](merge_gives_all_topics_turns.md).
The other dropped the leader's requests to flush, and still checked the leader's disk. Replicas close their segments at different entries, and the leader's was full while its followers' were at 92%.
It now checks every replica that is heard, and holds for all of 19 sizes of entry. It had failed for 5 of them before any change.

## What is left

| Script | Why |
| --- | --- |
| [`lost_entry_takes_its_series`](lost_entry_takes_its_series.md) | See its record |
| `two_bad_sectors_take_whole_request` | Two separate stretches of damage take both copies of an entry's checksums, on every survivor. The appends between them are there, but nothing shows which are sound. A checksum inside each append would, and was not built: it changes the appends' format for every client and reader |

From reading: a salvage still commits an uncommitted entry of its log, if all the entries that replaced it are lost. Two damaged lengths in one chunk take the entries between them.
