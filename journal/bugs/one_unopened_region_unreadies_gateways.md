# One region that could not open kept every gateway unready

**Found by.** An independent test on real processes. 0.5.0 has it too.

**How it showed.** The cluster restarted with one topic of two short of its quorum. Both gateways took writes for the other topic, but answered 503 on `/ready`, so a load balancer would send them nothing.

**Cause.** Readiness needed a route to every region, and a new controller has none for a region that nobody has opened since.

**Fix.** 671dcc54. `MissingRoutes` ends the wait of a gateway that has some routes and hears the controller, once no further region has opened for 30 s while a topic is blocked, or for 5 minutes otherwise.
One short limit was rejected: it would make gateways ready in the middle of a slow start.

**Test.** `UnopenedRegionsTest`. Two of its three tests fail without the fix. The third checks that a gateway with no route stays unready.

**Cost.** A start that stalls for that long counts as a fault, as when a topic's log nodes come over 30 s after the rest.
`up` still waits for every region. It takes a gateway's readiness for progress, so it can give up after about 10 minutes instead of 5.

**What is left.** A region with a damaged manifest still [keeps the gateways unready](damaged_manifest_unreadies_gateways.md) for 5 minutes, and one that is ready [can lack a route](ready_gateway_lacks_followers.md). The storage node that is given a region which cannot open stays `recovering`.
`RenamedBuckets` still waits for every route, since it reads all regions.
