Superseded: it no longer arises, since [no node runs beside 0.5.0](../old-releases.md).

# Open: a backlog before the finalize counts twice beside what 0.5.0 had stored

**Found by** an independent test of [7de4e273](pair_counted_twice_in_upgrade.md). 0.5.0 stored a. After the upgrade, and before `--finalize`, b sent its backlog. 20 scrapes counted as 39, with 19 resets. The manual's own advice led there.

**Cause.** Unclaimed points hide no claimed one, since they [may be the same replica's other scrapes](pair_counted_twice_by_old_gateway.md). By reading, it was so before claims too, when nothing of that stretch was hidden.

**Attempt** (1becb845). `Beats` let unclaimed points hide a claimed one where the two kept the same interval to within 5%, with a shift of under 45% of it. The script held.
The guess was that one sender's scrapes, dealt out among gateways, are a whole or half an interval apart. With coarse or late stamps they are not, and [up to half of them were hidden](lone_replica_hidden_behind_balancer.md).
963ad383 took it out, and the script shows the bug again.

**Why no read can be right.** 0.5.0 did not store whose its samples were. The same store results if b alone sent them all, and had every other request fail until the upgrade.

**What users can do.** Start the stopped replica after the finalize. Its backlog then has marks, and shows only in the gaps.
