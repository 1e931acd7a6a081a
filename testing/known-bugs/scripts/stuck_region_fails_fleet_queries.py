"""W4 (P8), B3, B9: one region must not stop the others, and reads from a region's leader include every acknowledged write.

The store refuses one region's files, and shuffled writes go on. Once that region's memory is used up, every query without the partition label
fails, even of a metric with no series in that region, for as long as the fault lasts. 0.5.0 refuses the writes, and answers. --control lets it flush.
"""
import os, time
from lib import CONTROL, Cluster, ms, q, until, verdict
import itertools

c = Cluster(n=(3, 2, 1, 1), s3=True, init=['--partition-by', 'site'], opts=dict(s='--write-buffer 8MiB', c='--balance off'))
site = {c.get('/admin/locate?' + q(series=f'm_v{{site="{n}"}}'))['region']: n for n in range(40)}
c.proxy.rule = lambda method, path: 503 if method == 'PUT' and '/regions/0/' in path and not CONTROL else None
serial, start = itertools.count(), ms() - 86400_000
row = lambda region, size: f'm,site={site[region]} v="{os.urandom(size).hex()}" {start + next(serial)}'
stored, end = 0, time.monotonic() + 45
while stored < 300 and time.monotonic() < end:  # 12 MB for region 0
    stored += c.write('\n'.join(row(region, 2000) for region in (0, 1, 2) for _ in range(10)))[0] == 204
assert until(lambda: c.write(f'alarm,site={site[3]} v=1 {ms()}')[0] == 204)
time.sleep(3)
assert c.query(f'sum(alarm_v{{site="{site[3]}"}})')[0] == 200
began = time.monotonic()
answer = c.query('sum(alarm_v)')
took = time.monotonic() - began
print('problems:', c.get('/admin/problems'))
verdict(answer[0] != 200, f'{stored} requests were stored; sum(alarm_v), whose one series is in region 3, got after {took:.1f} s: {answer}')
