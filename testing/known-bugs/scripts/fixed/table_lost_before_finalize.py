"""An acknowledged write is durable in the log (B1).

Before the finalize the store loses an object of a table. At level 4 that was its only copy, and after a failover the region stopped.
--control finalizes first.
"""
import os
from lib import Cluster, ms, release, until, upgrade, verdict
import glob

c = Cluster(n=(3, 2, 1, 1), regions=1, bin=release(), start=False)
upgrade(c)
at = ms()
write = lambda n: c.write('\n'.join(f'meter,id=m{i} kwh={n} {at + n}' for i in range(2000)))[0] == 204
assert until(lambda: write(0), 30)
assert c.post('/admin/flush')[0] == 200
tables = glob.glob(c.store + '/regions/0/*.table')
os.remove(max(tables, key=os.path.getsize))
acknowledged = 2000 * (1 + write(1))
c.kill(c.regions()[0]['leader'])
reads = []
until(lambda: reads.append(c.export('meter_kwh')) or reads[-1][0] == 200, 15, 1)
status, series = reads[-1]
count = sum(map(len, series.values())) if status == 200 else 0
verdict(count < acknowledged, f'{acknowledged} points got 204; after the failover an export gets {status} {count or series[:200]}; '
        f'problems: {c.get("/admin/problems")}')
