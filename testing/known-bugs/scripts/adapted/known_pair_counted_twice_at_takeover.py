"""When an HA standby takes over, samples that the stored replica had already sent are stored again. No Skerry process fails.

Promised: one replica is stored at a time, and an acknowledged write shows exactly once.
Happens: each scrape reports 1 unit. Replica a dies after its fourth. In the control it lives.
"""
import time
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = ms() - 200_000
for scrape in range(8):
    for replica, offset in ('a', 0), ('b', 1):
        if replica == 'b' or scrape < 4 or CONTROL:
            assert c.write(f'm,cluster=east,job=j,instance=i,replica={replica} v=1 {t0 + 1000 * (15 * scrape + offset)}')[0] == 204
    time.sleep(1.5)
time.sleep(3)
seconds = sorted((t - t0) // 1000 for points in c.export('m_v')[1].values() for t in points)
verdict(len(seconds) > 8, f'8 scrapes; stored at seconds {seconds}')
