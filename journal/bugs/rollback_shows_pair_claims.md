Superseded: it no longer arises, since [no node runs beside 0.5.0](../old-releases.md).

# Open: after a rollback, 0.5.0 counts a pair twice and lists its claims

**Found by** the work on [the upgrade's double count](pair_counted_twice_in_upgrade.md). A pair wrote through a new gateway, and all was rolled back. `sum` was right, but 8 scrapes counted as 16, and `/api/v1/series` gave three series for one.
An export has the claims too, as empty texts. An import of it answers 400 for those lines, and stores the rest.

The count was wrong before that fix as well. The extra series are its price.

**Why it cannot be mended.** 0.5.0 cannot be changed, and its exports show every stored point. A 204 means that both replicas' samples are stored, so it counts both, or shows them as two series, which doubles every sum.
And for 0.6.0 to count once, something stored must say whose each is, so 0.5.0 exports that too. A store of its own for claims, outside the regions' log and files, would escape this, but 0.5.0's purges would then leave its labels behind.

Upgrading again mends both, except where 0.5.0 has split a region meanwhile. It may part claims from their samples, which then count twice for good.
