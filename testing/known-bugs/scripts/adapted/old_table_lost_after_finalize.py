"""An acknowledged write is durable in the log (B1).

0.7.0 stores a table once, and its region is idle through two upgrades. It then takes writes, the store loses an object of its table, and its leader dies.
--control begins on 0.8.0.
"""
import glob, os
from lib import BIN, Cluster, ms, pass_through, release, release_0_7, release_0_8, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=1, bin=release_0_7())
at = ms()
write = lambda n: c.write('\n'.join(f'meter,id=m{i} kwh={n} {at + n}' for i in range(2000)))[0] == 204
assert until(lambda: write(0), 30)
assert c.post('/admin/flush')[0] == 200
tables = glob.glob(c.store + '/regions/0/*.table')
pass_through(c, release_0_8(), release(), BIN)
assert write(1)
lost = max(tables, key=lambda name: os.path.exists(name) and os.path.getsize(name))
if os.path.exists(lost):
    os.remove(lost)
c.kill(c.regions()[0]['leader'])
reads = []
until(lambda: reads.append(c.export('meter_kwh')) or reads[-1][0] == 200, 30, 1)
status, series = reads[-1]
count = sum(map(len, series.values())) if status == 200 else 0
verdict(count < 4000, f'4000 points got 204; after the failover an export gets {status} {count or series[:200]}')
