# A restore from a copied store ignored later deletes

**Found by** an independent test of restores of 0.9.0.

**How it showed.** `restore --from COPY --erasures-from STORE --keep-deletes` exited with 0, and a customer who was deleted after the copy was back.

**Cause.** `LaterErasures` took a cluster's own store to have every delete there is. That holds only for the store's own audit.

**Fix.** The store has the deletes up to the last in its settings, which are read again once the manifests are copied. Later ones are listed, kept or undone as after a backup. It costs nothing.

**What is left,** from reading. A copy that was itself started and made deletes has ids of its own, and the other store's deletes with lower ids are taken to be in it.

**Test.** `OtherClustersErasuresTest.aCopyOfTheStoreLacksTheDeletesThatItsClusterMadeSince`.
