# A disk of a history that parted over 64 terms ago replaced writes

**Found by.** An independent test of suspected bugs, on real processes. 0.7.0 has it too.

**How it showed.** After an unseen rollback and 70 elections, one log node got its earlier disk back. Four of eight later points were replaced by those of the other history.

**Cause.** A log remembers 64 terms, and took any older position for its own. The replica jumped to its peer's snapshot, and kept its entries for the unflushed sequences.

**Fix.** A replica that is too far behind to tell sets its log aside, unless the snapshot shows all its entries as flushed.

**Test.** `HistoriesTest.soIsOneThatPartedBeforeTheTermsThatALogRemembers`.

**Cost.** A sound disk that missed 64 elections is set aside too, and counts as an empty one until it has caught up.

**Not chosen.** Remembering more terms would only move the limit.
