# Open: `known_storage_cut_from_one_gateway`

No fix has been tried. [Its script](../testing/known-bugs/scripts/known_storage_cut_from_one_gateway.py) shows it, and the finder's note follows.

- Kind: hang, one ordinary fault
- Promise: P8, W5, M4
- Trigger: one link, a storage node to one of two gateways, drops all packets for 60 s.
- Expected: writes through that gateway resume, or it calls itself unready.
- Got: 0 of about 118 writes are taken and reads get 503. /ready stays 200 and /admin/problems is empty.
- Runs: showed in 2 of 2; the control held in 1 of 1. Commit 835166c9.
- Cause: RollCall.judge (line 81): `2 * missed > voters` is never true for one gateway of two.
- A fix would have to: move the regions when some other storage node is reached by all gateways, or relay, or make the gateway unready; list it as a problem.
- Same mistake elsewhere: Roster line 160 for log nodes.

Admitted in the journal or the manual, and shown on real processes by an independent test. Run again apart from its finder, at 835166c9: it showed in 1 of 1, and its control held in 1 of 1. It takes about 87 s.
