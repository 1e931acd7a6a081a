# A controller that was cut from its standby and the store stayed active

**Found by** reading [ebc77534](cut_controllers_take_turns.md), which caused it. An independent test showed it on real processes.

**How it shows.** Two controllers are cut from each other, and settle. Then the store fails the active one alone. All 55 deletes in a minute got 503. Before, the two took turns, so one got through in 4 to 6 s.

**Cause.** The active controller makes way only over the cut link. The standby holds back, since every node hears the active one.

**Fix.** An active controller whose probe of the store fails, and that misses a standby, says so in its answers. The nodes then stop vouching for it, and the standby takes over.

**Cost.** If the store fails both while they are cut, they take turns again until either fault ends.

**Test.** `StoreAccessTest.soDoesAStandbyThatIsCutFromIt`, which failed without the fix. The script held with it.
