# An heir's prefetches starved its manifests

Found by an independent test of recovery on a store of finite capacity.

- **It showed** as a rule that failed for 22 s after a third of the storage nodes died, beside a store that served 50 calls a second and refused the rest. It refused 9,000.
- **Cause.** Every refused call retried by itself, so manifests were in a lottery with prefetches.
- **Fix.** [One window](../one-window.md), served in order of need. In two runs the rule was answered after 12 and 9 s with no failure, and 1,100 calls were refused. Prefetches now end later on such a store.
- **Tests.** `SlowStoreTest.aManifestPassesTheSpareCallsThatWaitForTheWindow` fails without it. `CallWindowTest` has the refusing store.
- An independent check ran the script once more, and it held. [Its other trials](../one-window.md#an-independent-check) were of the window.
