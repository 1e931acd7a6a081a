# A gateway whose clocks stood still undoes a correction

**Open.** Admitted in the journal or the manual, and shown on real processes by an independent test. A write lies for 33 s in a gateway whose
monotonic clock stops too. It is then stored over its correction.

**Cause.** `Pauses` goes by that clock alone, so [its repair](bug-second_pause_undoes_correction.md) does not help. By reading, the storage node does
refuse the first frame, whose deadline comes from an old reading of its clock. But its reply renews `NodeClock`, and the resend gets a later deadline.

**A fix looks possible.** A storage node's clock that has gained seconds on the gateway's shows the suspension. Writes that
were read until then must keep deadlines by the old reading. A late first reply looks the same as a suspension, and a
storage node that restarted meanwhile shows nothing.
