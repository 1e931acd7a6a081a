# A slow listing kept a topic without a leader

Found by an independent test of recovery on a store of finite capacity.

- **It showed** as writes that were still refused 130 s after a restart, on a store that took 18 s for a page of 1,000 keys.
- **Cause.** A replica lists its topic's manifests before it stands. The page timed out at 15 s, was hedged, and was asked for again unchanged.
- **Fix.** A listing is not hedged. A page that times out is asked for with a quarter of the keys, and earlier pages are kept. The guard against rollbacks reads what it did. Writes resume after 70 s, of which one time-out takes 15. A note for each topic would be quicker, and was not tried.
- **Test.** `SlowStoreTest.aPageThatTimesOutIsAskedForOnceMoreWithFewerKeys`.
- An independent check ran the script once more, and it held. [Its other trials](../one-window.md#an-independent-check) were of the window.
