# A failover jammed a store that queues

Found by an independent test of recovery on a store of finite capacity.

- **It showed** as reads that still failed 100 s after a storage node died, beside a store that served 15 calls a second. 311 objects were asked for 1,666 times.
- **Cause.** An heir had about 200 calls out. The queue passed the time-out, and hedges and retries kept it there.
- **Fix.** [One window](../one-window.md), whose record has the costs and what else was tried. In two runs reads worked after 34 and 37 s, and the objects were asked for 362 and 370 times.
- **Tests.** `SlowStoreTest.aManifestPassesTheSpareCallsThatWaitForTheWindow` fails without it. `CallWindowTest` has the jam.
- An independent check ran the script once more, and it held. [Its other trials](../one-window.md#an-independent-check) were of the window.
