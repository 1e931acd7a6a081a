# A controller that is cut from its standby and the store stays active

Open. **Found by** reading [ebc77534](cut_controllers_take_turns.md), which caused it. An independent test showed it on real processes.

**How it shows.** Two controllers are cut from each other, and settle. Then the store fails the active one alone. All 55 deletes in a minute got 503. Before, the two took turns, so one got through in 4 to 6 s.

**Cause.** The active controller makes way only over the cut link. The standby holds back, since every node hears the active one.

**Why the fix stays.** This takes two faults, and the turns took one.

**Not tried.** The active controller could tell the nodes that the store fails it, and they would stop vouching for it. That needs one more field.

**Test.** The script of this name.
