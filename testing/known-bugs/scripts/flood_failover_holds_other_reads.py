"""W4 (P8), B9: one region's backlog must not starve the others.

Two storage nodes each have a flooded region, on a slow store. One dies. The other has no room to replay its regions, so reads of a
region that was never flooded wait for flushes of the floods, or fail. --control has no floods.
"""
import os, time
from lib import CONTROL, Cluster, bg, ms, q, until, verdict
import itertools

c = Cluster(n=(3, 2, 1, 1), regions=6, init=['--partition-by', 'site'], opts=dict(s='--write-buffer 32MiB --store-upload-limit 128KiB', c='--balance off'))
site = {c.get('/admin/locate?' + q(series=f'm_v{{site="{n}"}}'))['region']: n for n in range(60)}
for region, node in enumerate(['s1', 's1', 's2', 's2', 's1', 's2']):
    assert until(lambda: c.post(f'/admin/regions/{region}/move?to={node}')[0] == 200)
serial, start = itertools.count(), ms() - 86400_000
write = lambda region: c.write('\n'.join(f'event,site={site[region]} text="{os.urandom(2000).hex()}" {start + next(serial)}' for _ in range(25)))[0]
assert c.write(f'meter,site={site[1]} v=1 {start}\nmeter,site={site[4]} v=1 {start}')[0] == 204
for _ in range(33):  # under an eighth of the buffer, so it is not flushed
    assert write(1) == write(3) == write(4) == write(5) == 204
for flood in [] if CONTROL else [bg(until, lambda region=region: write(region) == 503, 60, 0) for region in (0, 2)]:
    flood.join()
    assert flood.result
read = lambda: max(c.export(f'meter_v{{site="{site[region]}"}}')[:1] for region in (1, 4))
assert read()[0] == 200
print([(r['id'], r['leader'], r['buffer_bytes']) for r in c.regions()])
c.kill('s1')
assert until(lambda: c.regions()[1]['leader'] == 's2')
began = time.monotonic()
answer = until(lambda: read()[0] == 200, 20)
waited = time.monotonic() - began
verdict(waited > 6, f'after the failover, reading a point from each of two calm regions {"took" if answer else "had no answer in"} {waited:.1f} s')
