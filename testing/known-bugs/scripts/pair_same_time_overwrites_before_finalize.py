"""Both replicas' samples are stored, and the second shows only in the first's gaps (docs/writing.md, "HA pairs").

Two vmagents scrape a target on the same tick, often to the millisecond. b cannot reach it and sends up = 0, just after a's up = 1.
Before `upgrade --finalize` that overwrites a's acknowledged samples for good, so a healthy target reads as down. 0.5.0 (--stay) shows a's.
--control: the upgrade is finalized first. SKERRY_LAST_BIN is 0.5.0's launcher, which formats the cluster.
"""
import os, sys, time
from lib import BIN, CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, bin=os.environ['SKERRY_LAST_BIN'], init=['--replica-label', 'replica'], start=False)
if '--stay' not in sys.argv:
    c.bin = BIN
c.up()
if CONTROL:
    assert until(lambda: c.post('/admin/upgrade/finalize')[0] // 100 == 2, 30)
    time.sleep(8)  # a gateway reads the level every 5 s
t0 = ms() + 15_000
for n in range(10):
    for replica, up in ('a', 1), ('b', 0):
        assert until(lambda: c.write(f'target,job=j,instance=i,replica={replica} up={up} {t0 + 15_000 * n}')[0] == 204, 30)
[points] = c.export('target_up')[1].values()
verdict(list(points.values()) != [1] * 10, f'a sent ten times 1, and a read shows {list(points.values())}')
