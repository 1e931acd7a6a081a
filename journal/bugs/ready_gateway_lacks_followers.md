# A gateway gets ready without a route that the others have

Open. **Found by** an independent test of [671dcc54](one_unopened_region_unreadies_gateways.md), which caused it.

**How it shows.** A topic loses its quorum, a region's leader dies, the controller restarts, and then a gateway. That one gets ready after 30 s, and fails reads with `read_from=follower` that the others answer.

**Cause.** A route names a region's followers only if the region has a holder, and a new controller knows of none. Older gateways keep their old routes.

**Not built.** A route for a region with followers and no holder. The fix stays, since without it one fault and a restart kept every gateway unready.

**Test.** The script of this name.
