"""W4 (P8), B9, B3: one region's backlog must not starve the others, and a failed-over region is read from its new leader.

The store refuses region 0's files, and shuffled writes go on. Its node dies, and s2 replays it up to 108% of the write buffer, which is where
ALL replay stops. Then s3 dies. Its region, healthy and with one point, goes to s2 and cannot be read for as long as region 0 is stuck.
--control lets region 0 flush.
"""
import os, time
from lib import CONTROL, Cluster, ms, q, until, verdict
import itertools

c = Cluster(n=(3, 3, 1, 1), s3=True, init=['--partition-by', 'site'], opts=dict(s='--write-buffer 8MiB', c='--balance off'))
site = {c.get('/admin/locate?' + q(series=f'm_v{{site="{n}"}}'))['region']: n for n in range(40)}
for region, node in enumerate(['s1', 's1', 's2', 's3']):
    assert until(lambda: c.post(f'/admin/regions/{region}/move?to={node}')[0] == 200)
c.proxy.rule = lambda method, path: 503 if method == 'PUT' and '/regions/0/' in path and not CONTROL else None
serial, start = itertools.count(), ms() - 86400_000
row = lambda region, size: f'm,site={site[region]} v="{os.urandom(size).hex()}" {start + next(serial)}'
stored, end = 0, time.monotonic() + 45
while stored < 300 and time.monotonic() < end:  # 12 MB for region 0
    stored += c.write('\n'.join(row(region, 2000) for region in (0, 1, 2) for _ in range(10)))[0] == 204
state = lambda: [(r['id'], r['leader'], r['buffer_bytes']) for r in c.regions()]
print(stored, 'requests stored', state())
c.kill('s1')
assert until(lambda: 's1' not in [r['leader'] for r in c.regions()])
time.sleep(6)
full = c.regions()[0]['leader']
other, calm = ('s3', 3) if full == 's2' else ('s2', 2)
assert until(lambda: c.write(f'meter,site={site[calm]} v=1 {start}')[0] == 204)
read = lambda: c.export(f'meter_v{{site="{site[calm]}"}}')
assert read()[0] == 200
print(state())
c.kill(other)
assert until(lambda: c.regions()[calm]['leader'] == full)
began = time.monotonic()
answered = until(lambda: read()[0] == 200, 30)
waited, last = time.monotonic() - began, read()
print(state())
c.proxy.rule = lambda method, path: None
assert until(lambda: read()[0] == 200), 'it did not heal'
verdict(not answered, f'after its failover, reading one point of healthy region {calm} {"took" if answered else "had no answer in"} {waited:.1f} s: {last}')
