# Whose lease a change waits for

Closes [bug-former_follower_shows_deleted_points.md](bugs/former_follower_shows_deleted_points.md), and removes the cost in
[bug-forgotten_gateway_misses_change.md](bugs/forgotten_gateway_misses_change.md).

**Problem.** A node that the controller does not hear may still serve, since log nodes and the store renew its lease. So a change outwaits the lease, 5 s, of each node that is down.
Two bugs came from guessing who that must include.

- Deletes waited for storage nodes only if the active controller had `--followers`. A follower that an earlier controller had placed then showed deleted points.
- A forgotten node was outwaited for ever. Each delete took 5.6 s in place of 0.26 s, and so did each change of a setting.

**Choice.** The settings tell the nodes, in `Serving`: the number of followers, and the forgotten nodes. With 0 followers none answers, and a forgotten node holds no lease. A ban is
stored twice. The first version states it. Once that is in force, the second says so, and from then on nobody waits for those nodes. Lifting a ban is one version, and every later change waits again.

| Not chosen | Because |
| --- | --- |
| Always wait for storage nodes (a362dca6) | Clusters without followers paid 5 s for each delete while a node was down |
| Witnesses refuse a forgotten node | It renews from the store |
| Each controller finds out for itself that the ban is in force | It saves the second version, but deletes would wait after each takeover that a dead machine caused |
| A controller without `--followers` stores 0 | A standby with a forgotten option would drop every follower just as a machine is lost |

**Cost.** Two more versions of the settings when a cluster first starts, and for each `forget`. A forgotten node that returns serves only after one write to the store. Leaving out
`--followers` no longer means none.

**Tests.** Three in `CutOffNodesTest`: a follower of an earlier controller, a forgotten gateway, and a delete without followers beside a dead node.
