# An heir that stopped briefly was not set aside

Found by an independent test of 0.9.0 on real processes.

**How it showed.** An heir that stopped for 0.4 s of every 0.45 s was excused for 29 s. Writes to the other regions waited over 0.3 s about 250 times, against 36.

**Cause.** The excuse for a replay ended only after six silences of over half a second in a row.

**Fix.** It ends once gaps of over 350 ms between heartbeats make up two thirds of the last seconds. One gap counts for 1 s at most, so it takes over 4 s. The node was set aside after 5 s, and 40 writes waited.

**Left.** Stops of under 350 ms are excused for the replay's 30 s at most.

**Test.** `SlowNodesTest.anHeirThatStuttersIsSetAsideThoughItReplays`, and the script of this name.
