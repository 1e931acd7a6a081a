# Open: a controller without the store keeps a slow node

Found by an independent test of 0.9.0 on real processes.

**Trigger.** Several: the controller alone cannot reach the store, and a storage node stutters.

**How it showed.** It was `slow`, and still led its region after 45 s. Writes waited over 0.5 s 256 times, against 24. Every storage node could reach the store.

**Cause.** `Roster.storeSeemsAway` is true whenever the controller's own calls fail, and `RegionKeeper.isBestOffWith` then keeps the slow leader.

**Not yet tried.** Judge by the storage nodes' reports, since it is the heirs that need the store.

**Test.** The script of this name, which is expected to fail.
