# A restore from a copied store ignored later deletes

**Found by** an independent test of restores of 0.9.0.

**How it showed.** `restore --from COPY --erasures-from STORE --keep-deletes` exited with 0, and a customer who was deleted after the copy was back.

**Cause.** `LaterErasures` took a cluster's own store to have every delete there is. That holds only for the store's own audit.

**Fix.** The store has the deletes up to the last in its settings, which are read again once the manifests are copied. Later ones are listed, kept or undone as after a backup. It costs nothing.

**The same mistake elsewhere.** A copy that was started and made a delete of its own took its original's earlier erasures to be in it, by their lower ids. If each store has a delete that the other lacks, the other now counts as another cluster.

**Test.** `OtherClustersErasuresTest.aCopyOfTheStoreLacksTheDeletesThatItsClusterMadeSince` and `aCopyThatHasMadeADeleteOfItsOwnStillLacksItsOriginalsEarlierErasure`.
