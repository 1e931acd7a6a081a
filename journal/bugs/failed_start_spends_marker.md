# A log node's start that was cut short spent its marker

**Found by** an independent test of the log. Two log processes ended together. One's first start took its number and met an outage of the store. Its second then waited for the dead peer, though its machine had not restarted.

**Cause.** The [marker](../log-rejoin.md#a-marker-in-memory) counted only for the very next number. Taking it also emptied it, so a kill during the load spent it too.

**Fix.** A start takes the marker before its number, keeps the note, and writes its token behind it. A process writes its own note before any batch, and that wipes the token. So if the next start finds that token in the marker, and as the store's newest start with the next number, that start has promised nothing, and the note passes to it.
A start on another machine, a fence of `lost-disk` or a put that lands late leaves a gap as before. A start with a marker reads its own incarnations once more. 0.9.0 ignores the token.

**Not chosen.** Noting the token in the directory. A snapshot could carry it past a start that did promise something.

**Test.** `RejoinTest.startsThatWereCutShortDoNotSpendTheMarker`. `aStartThatWasCutShortProvesNoOtherDisk` has old, empty and cloned disks, and `aMachineThatTheNodeHasLeftAndComesBackToWaits` a start elsewhere.

An independent check found that starts cut short prove no old or empty disk, nor one that the node had left for a copy (4 runs, nothing lost), and that the marker passes to and from 0.9.0. `SharedMemoryMarkerTest` is as strict as before.
