# A gateway got ready without a route that the others had

**Found by** an independent test of [671dcc54](one_unopened_region_unreadies_gateways.md), which caused it.

**How it shows.** A topic loses its quorum, a region's leader dies, the controller restarts, and then a gateway. That one gets ready after 30 s, and fails reads with `read_from=follower` that the others answer.

**Cause.** A route names a region's followers only if the region has a holder, and a new controller knows of none. Older gateways keep their old routes.

**Fix.** A region that this controller has never seen led gets a route at epoch 0, once a follower has caught up. A gateway takes only the followers from it, so it neither gets ready sooner nor sends writes in vain.
One of 0.6.0 takes it for a route to the node that is trying to claim the region, as it does for a split's children.

**Test.** `LeaderlessRoutesTest`, which failed without the fix. The script held with it.
