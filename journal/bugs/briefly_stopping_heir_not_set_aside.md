# Open: an heir that stops briefly is not set aside

Found by an independent test of 0.9.0 on real processes.

**Trigger.** Several: a storage node dies, its takeover is slow, and the heir stutters.

**How it showed.** An heir that stopped for 0.4 s of every 0.45 s was excused for 29 s. Writes to the other regions waited over 0.3 s about 250 times, against 36.

**Cause.** The controller ends the excuse only after six silences of over half a second (`Liveness`). `fixed/stuttering_heir_not_set_aside` stops for 0.63 s.

**Not yet tried.** Go by the share of the time for which it is silent, and not by the length of one stop.

**Test.** The script of this name, which is expected to fail.
